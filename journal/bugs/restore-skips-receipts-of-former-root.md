# `restore` skipped receipts from before `replace-root-key`

**Found by** an independent model tester of the recovery tools.

**How it showed.** A node had the only copy of a receipt, and the root key was replaced. After a restore the payment was `not_found`, and `restore`
and `verify` exited with 0.

**Cause.** Each copy was verified with the current root alone, and a failure counted as an absent file.

**Fix.** A node's own copies are verified with every key that the market has had, also by `import-receipts`. `restore`, `verify` and `import-receipts`
name each copy that still fails, and exit with 1.

**Test.** `test_node_reads_its_receipt_copies_after_two_root_replacements` and `test_import_names_each_copy_that_it_cannot_apply`.

**Cost.** `verify` fails until the operator removes a damaged copy.
