# A withdrawal ended the wrong segments

**Found by** an independent model tester of the clinic's node.

**Symptom.** A second `erase --withdraw` ended an unrelated segment of 20,804 records. Another withdrawal missed a segment
with the batch's relabelled records.

**Cause.** A batch's segments were inferred from the classes of the segments that were still live.

**Fix.** Each segment records its batches when it is enrolled: those with a row in it, and those that had one of its classes
buffered. Using rows alone was rejected, because a withdrawal would then disclose whether a batch had one record of a rare
class. The conversion fills this in from the stored row order.

**Tests.** `test_second_withdrawal_ends_no_unrelated_segment` and `test_withdrawal_ends_the_segment_with_the_relabelled_records`.

**Cost.** A withdrawal shows whether a relabelled record of the batch reached a later segment.
