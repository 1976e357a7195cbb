# A model or a refund was confirmed before anything durable had it

**Found by** two independent model testers of the recovery tools.

**How it showed.** With `archive_wait_seconds = inf` and a dead archiver, a buyer downloaded a model and its provenance. After a restore, the payment had another
model and a second provenance. With default settings, a restore charged a refunded buyer 185,000 cents again, and lost a delivered model.

**Cause.** A delivery waited only for its settlement's journal entry. The model, the refund and the release are written later. The node's copy had only the receipt.

**Fix.** A payment records the sequence of its release, and every response that shows the payment waits for that entry. No model leaves before the release.
Without the archive, the node copies the purchase, with its quote, refunds and model, beside the receipt. A provenance names the time of the release and the
settlement's hash, which an import changes, so it needs the archive.

Waiting for the end of the journal needs no new field, but would have withheld every earlier model during an outage.

**Test.** `test_model_is_copied_and_its_provenance_waits` and `test_provenance_waits_for_the_release_and_not_for_later_entries`.

**Cost.** The first read of a delivery waits for one more pass of the archiver. Without the archive, a sale writes up to two more files, and a node keeps up to 4 GiB
of models (not timed). No new provenance is issued during a stall. A payment that a node of release 0.4.0 has released lacks the new field, and waits only for its settlement.
