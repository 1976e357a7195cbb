# An unsent size still counted erased patients

**Found by** an independent model tester of the clinic's node.

**Symptom.** After `commit --no-wait` and the erasure of 15,000 of 20,000 patients, the first heartbeats reported
20,000.

**Cause.** A committed batch kept its noisy size, whether or not a segment had published it.

**Fix.** Every erasure or correction marks the unpublished sizes, and the node draws them again before its next
manifest. Drawing at each erasure was rejected, because daily erasures would drain a buffered batch's budget.

**Tests.** `test_queued_size_is_measured_again_after_an_erasure`.

**Cost.** About rho 0.001 of the pilot budget. A batch whose pilot and training budgets cannot pay keeps its size. The
earlier size still decides whether `commit` requests a segment.
