# A clinic of under 200 patients kept its pilots after any change

**Found by** an independent model tester of the clinic's node, as the remainder of [an earlier fix](small-clinic-keeps-outdated-pilots.md).

**How it showed.** An erasure of 80% of the records of 150 patients stayed below the test's threshold of 133 patients.

**Cause.** The threshold was set so that an unchanged table almost never passes. Less noise is unaffordable, so at this size one of the two errors must be
frequent, and the test chose the wrong quote over the repeated pilot.

**Fix.** The query of the whole table gets an offset, so that a change of two thirds exceeds the threshold by five noise scales. It reads only noisy counts
that are already paid for. It is 0 from 400 patients at the least noise, and from 1,200 at the most. The queries of classes get none, because their noisy
weights would then pass by chance. Batches that cannot pay for the test count towards the size, or an old, large clinic would be taken for a small one.

**Tests.** `test_erasure_of_two_thirds_is_a_large_change_at_every_size`, `test_large_erasure_outdates_the_pilots_of_fewer_patients_than_the_threshold`.

**Cost.** No privacy budget. By the noise's distribution, one erased record outdates the pilots 1.3% of the time at 150 patients, 19% at 100 and
82% at 50, and new pilots then spend budget. A change within one class must still exceed 133 patients.
