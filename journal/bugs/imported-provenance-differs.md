# The provenance of an imported payment had another hash and time

**Found by** an independent model tester of the operator's tools.

**How it showed.** The statement named the import's journal entry and time. Without an archive the buyer already had the original, which `revoke-key` then did
not list, so it failed as a forgery.

**Cause.** Only the receipt used the imported position, and the node's copy lacked the time of the release.

**Fix.** Both documents name the same position. The copy has the time, and the import's release stores it, also if the store had the settlement. The statement
thus has its original payload.

**Tests.** `test_imported_payment_keeps_its_provenance` and `test_stored_provenance_with_the_hash_of_the_import_is_listed`.

**Cost.** A payment's row and a `.delivery` file have a new optional field. A node of 0.4.0 still signs the import's hash and time, and `revoke-key` lists such a
stored statement too.
