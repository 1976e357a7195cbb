# An import charged a refunded buyer again, and lost models

**Found by** an independent model tester of the recovery tools.

**How it showed.** With a dead archiver, a buyer was refunded 185,000 cents. After a restore, the imported receipt charged it in full. A delivered
model was lost in the same way, and both commands exited with 0.

**Cause.** A node kept only the receipt. Without the quote, the import released all funds to the sellers.

**Fix.** The import applies [the node's other copies](model-issued-before-archive.md): deposits first, then each payment with its purchase, model and
refund, and withdrawals last. A payment whose task is lost stays unreleased if a node has its quote, because another node may have its delivery. If a
delivery arrives after its payment was released without it, the command names it and exits with 1.

Those copies are not signed, and the command also takes buyers' directories, so a buyer could have forged a deposit. A node therefore writes a secret
that it derives into its directory, and copies count only there, or in the configured node's own directory.

**Test.** `test_import_restores_transfers_refunds_and_models` and `test_import_names_each_copy_that_it_cannot_apply`.

**Cost.** One small read for each confirmation that is copied, not timed. The file `receipts/origin-proof` is new.
