# An audit read other batches than its pilot

**Found by** an independent model tester of the clinic's node.

**Symptom.** An honest clinic was locked as a forger after it erased or appended a batch of returning patients.

**Cause.** The audit's session read every batch that was committed when it opened, under the same table ID as the solo
pilot.

**Fix.** The node derives each solo pilot's audit ID, and gives that audit the pilot's batches. A large erasure outdates
the pilot by a revision, and no audit round leaves while that test is due. A running generation for grown stored counts
now counts against the budget that the exchange expects.

**Tests.** `test_audit_reads_the_batches_of_its_solo_pilot`.

**Cost.** None measured. A node that has lost the pilot's session in a restore reads
the batches that were committed at that restore.
