# Merging `checkpoint_file` after an undo discarded the tombstones

**Found by** an independent model tester of the fix for [an erasure before the first connection](batch-erasure-before-first-connection.md).

**Symptom.** A node was restored without `checkpoint_file` and ran `erase --batch 2`. The file was available again before the node started.
The node requested no decision, and an export added the 3,000 erased records again.

**Cause.** Only the merge of the exchange's checkpoint marked undos as ambiguous. After the file's merge, it found no lost batch ID.

**Fix.** Every merge marks them, in the transaction that records the lost spending.

**Test.** `test_merging_the_checkpoint_file_marks_an_undo_as_ambiguous`.

**Cost.** One more command in that case.
