# A repeated `erase --batch` let the erased patients return

**Found by** an independent model tester of the clinic's commands. No release had the first of these.

**Symptom.** A backup was taken between `add` and `commit`. The clinic committed that batch, erased it, restored the backup and repeated the erasure.
The next cumulative export listed all 8,000 erased patients again.

For a batch that the backup lacked, the guide advised `erase --records`. With a cumulative export, that destroyed every earlier batch too.

**Cause.** A batch whose spending is only inherited counts as uncommitted, and its erasure only undoes its `add`.

**Fix.** The node cannot know which is right. The erasure of an uncommitted batch frees its ID, so the lost history may instead have undone this batch and
committed a corrected file under that ID. Both leave the same checkpoint. Treating it as committed, as 0.2.0 did, would keep that corrected file out for good.

So `erase --batch` refuses a batch under whose own ID a lost history has spent, until `--committed` or `--uncommitted` decides. `--committed` also applies
to a lost batch's file that is added again, which erases only its new records. The guide now advises that.

**Tests.** The last three of `tests/seller/test_batch_identity.py`.

**Cost.** One more option in that case.

The same erasure [before the first connection](batch-erasure-before-first-connection.md) needed another fix.
