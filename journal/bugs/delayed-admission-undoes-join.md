# A delayed admission revoked the key of a later join

**Found by.** An independent model tester of the fixes to the operator's commands. No release had it.

**Symptom.** A second `admit_party` timed out, and the clinic joined with its first token. The delayed request then
applied, and revoked the clinic's key.

**Cause.** Conflicts had been narrowed to changes of the same parameter, and a join has no parameters.

**Fix.** An admission also conflicts with a later join.

**Test.** `test_delayed_admission_does_not_revoke_the_key_of_a_later_join`.

**Cost.** An admission that races with a join must be repeated.
