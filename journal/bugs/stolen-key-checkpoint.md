# A stolen key's checkpoint kept the clinic offline

**Found by** an independent model tester of access and audits.

**Symptom.** After one checkpoint with the counter 2^53, the clinic failed every greeting, also with a new key.

**Cause.** The exchange stored values that the clinic refuses to adopt.

**Fix.** The exchange validates a checkpoint, and ignores an invalid stored one. A fixed limit would not do: a thief
could store exactly that value, and the clinic could never count on. Above 2^40, a value may therefore rise by only
1,024 a request.

A thief can still store spending that exhausts the clinic's budget. Discarding it at readmission would give a restored
clinic with a lost key its budget back.

**Tests.** `test_checkpoint_that_the_clinic_could_not_adopt_is_not_stored`.

**Cost.** None.
