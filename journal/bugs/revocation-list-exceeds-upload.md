# `revoke-key` could not publish its list above 4 million payments

**Found by** reading the code of the key ring.

**How it showed.** The list has 64 bytes a payment in base64, so the node would have refused it with HTTP 413, after the revocation. `key-ring` would then have stayed `unavailable`.

**Cause.** The list grows with the ledger, and had the fixed limit of an upload.

**Fix.** That request's limit is `max_upload_bytes` plus 108 bytes for each payment in the ledger. The SDK is unchanged.

**Test.** `test_list_above_the_upload_limit_needs_as_many_payments` and `test_accepted_documents_of_five_million_payments_fit_the_default_upload`.

**Cost.** On three replicas, with random digests and a ledger's head that was set to 5 million payments, the list was published in 16 s and fetched in 7 s. The node's memory peaked at 1.6 GB.
Reading 5 million real payments was not tried. MessagePack ends at 4 GiB, or about 67 million payments.

An independent model tester then saw a list of 300 MB refused with "the body exceeds 4294967295 bytes", which is only the route's outer limit. The refusal now names the limit that applied, and the first test checks that.
