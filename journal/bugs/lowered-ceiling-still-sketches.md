# Patients over a lowered ceiling were sketched again

**Found by** an independent model tester of the clinic's node.

**Symptom.** Patients had spent epsilon 7.2. After `ceiling 5`, their new records were sketched.

**Cause.** A patient's first sketch pays for all of their later records, so the new charge was 0, which any budget affords.

**Fix.** A batch whose total exceeds the ceiling pays for no sketch, and its patients are omitted from new batches' sizes.

**Tests.** `test_patients_over_a_lowered_ceiling_are_not_sketched_again`.

**Cost.** Those records are left out.
