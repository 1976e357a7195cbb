# A repeated `revoke-key` blocked the import of a genuine receipt

**Found by** an independent model tester of keys and approvals.

**How it showed.** After a restore, the operator repeated `revoke-key`, as the guide says. `import-receipts --key-ring` then refused a receipt that
the saved ring listed.

**Cause.** The new list had only the restored ledger's payments, and the import preferred it to the saved ring's.

**Fix.** The verifier accepts a document that any list of the current root has.

**Test.** `test_import_accepts_a_receipt_that_only_the_saved_ring_lists`.

**Cost.** None.
