# A restored enrollment answer was counted twice

**Found by** an independent model tester of the operator's tools.

**Symptom.** A clinic took a snapshot between its enrollment answer and the verdict, appended a segment, and restored the snapshot.
The exchange refused the older manifest, the segment ended, and `commit` reported that its batch could not pay for a sketch,
although rho 0.045 was left. Only 9,100 of 29,000 rows could be listed.

**Cause.** The merge raises `buffered_cost` to the batch's whole sketch spending, which included the answer. Ending the segment added
the answer again. A verified segment that ended after such a merge had the same error.

**Fix.** `checkpoint_file` lists the IDs of the paid segments, read in the same transaction as its spending. If it names a live
segment, the merge records the raised batches in `Segment.answer_buffered_batch_ids`, and ending the segment adds only its delta to
them. A later increase from a checkpoint that does not name the segment removes the batch from that set.

**Rejected.** Equal amounts, counters and sequence numbers prove nothing: a history that sent a different answer with the same rho
has the same checkpoint.

**Still open.** The exchange's checkpoint names no segment, so the answer still counts twice if `checkpoint_file` is restored or lost
too, or was last written by 0.2.0. The exchange could instead repeat the verdict of an older verified manifest. That was not tried.

**Tests.** `tests/seller/test_restored_answer.py`. The open case is an expected failure.

**Cost.** One optional field each in `Segment` and `checkpoint_file`. The segment still ends, so its batch gets a noisier sketch.
