# A restore made a copy the original

**Found by.** An independent model tester of the operator's tools.

**Symptom.** Two clinics listed the same records after a backup. After `ledger restore`, the first to reconnect was the
original. The copy was sold and paid, and the true original was a `duplicate` for good.

**Cause.** A segment's rank was its position in the evidence log, which retransmissions fill in their order of arrival.
0.2.0 did not relist such clinics at all.

**Fix.** The rank is the enrollment time, raised above every earlier rank so that a wrong clock cannot reorder it. The verdict carries
it with a keyed hash, and the clinic presents that receipt when it offers the manifest again. Old entries keep their positions,
which are below every time.

**Limit.** If a restore loses a rank from a clock that was ahead, a copy that first enrolls after the restore, before that time and before the
original reconnects, still comes first.

**Tests.** `test_receipt_from_before_a_restore_keeps_its_rank`, `test_node_offers_a_lost_segment_with_its_receipt`.

**Cost.** One optional field in two messages, in the evidence log and in the clinic's segment. A node of 0.2.0 is sent none.
