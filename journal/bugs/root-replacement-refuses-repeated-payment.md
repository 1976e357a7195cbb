# After `replace-root-key`, a settled payment looked refused

**Found by** an independent model tester of keys and approvals.

**Symptom.** A payment was held when the nodes restarted with a new root. The SDK's retry got `invalid_signature`, which
means that no funds moved, and the payment settled. Every later repeat got the same refusal.

**Cause.** The node verified the quote under the current root alone, and before it looked for the payment.

**Fix.** `DocumentVerifier` knows every former root and signing key. A former key's quote is accepted if the market
stores it, as a revoked key's already was. A quote that has a payment skips every check of a new purchase. The SDK
treats `invalid_signature` after an unanswered attempt as an unknown outcome.

**Tests.** `test_payments_and_quotes_outlast_the_replacement_of_the_root_key`,
`test_node_reads_its_receipt_copies_after_two_root_replacements`,
`test_former_key_of_an_untrusted_document_needs_a_list_of_the_current_root`.

**Cost.** A payment reads its ledger row once more; not timed. `exchange init` copies `replaced-keys.txt`, which has no
secret, to the node.
