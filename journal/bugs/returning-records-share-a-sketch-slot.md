# Two returning records that shared a sketch slot stayed in training

**Found by** an independent model tester of [the fix for a returning record](returning-record-withholds-patient.md), which introduced it.

**How it showed.** One of patient A's two sketched records moved to patient B, and a later file's record took its slot. That one moved to B too, and then both
returned. Sketches had read three records of A, whose batch pays for two, but A was not withheld and the command gave no warning.

**Cause.** Once the later record had left, A's last released row was the same as before. So both records got that row's key, and counted as one unit with it.

**Fix.** A record after that row keeps a key of its own if a withheld record already has the row's key.

**Test.** `test_returning_records_that_shared_a_sketch_slot_withhold_their_patient`.

**Cost.** None. Not timed.
