# After `replace-root-key`, stored quotes were unreadable

**Found by** an independent model tester of keys and approvals.

**Symptom.** `get_quote` and the whole history of quotes failed with `invalid_signature`, for good once a quote was
sold.

**Cause.** The SDK tried only the current root. The root's list of accepted documents also lacks unpaid quotes, so the
key ring alone would not have been enough.

**Fix.** The SDK fetches the key ring when the root key fails. A node signs a stored quote again, with the same payload,
if it is under a former root and the list lacks it. That also covers the quote of a finished job.

The SDK of 0.4.0 never fetches the key ring, so it still could not read a listed quote. A node therefore signs those
again too, unless the request has `has_key_ring=true`, as the new SDK's do.

**Tests.** `test_payments_and_quotes_outlast_the_replacement_of_the_root_key` and
`test_sold_document_verifies_without_a_key_ring_after_a_root_replacement`.

**Cost.** A quote's signature changes with the root, unless it is listed and its reader has the key ring. Not timed.
