# A record that returned from a wrong patient withheld its own

**Found by** the model that fixed [the same bug on a stopped node](undone-correction-withholds-patient.md).

**How it showed.** A correction gave one of patient A's records to patient B, which withheld B and that record. After any release, undoing it withheld A.

**Cause.** A withheld row's unit had a random key, so it never equalled that of the rows which A kept. But no release had read the row meanwhile, and A's
budget covers everything.

**Fix.** If the row's former patient is still released, its key names that patient's last released row. It rejoins the unit of that row, provided that the
patient has no later released row, which could have taken its slot in the sketches. Naming the patient would be wrong: other records can take its ID.

**Tests.** `test_record_that_no_release_read_under_a_wrong_patient_withholds_nobody`,
`test_returning_record_withholds_a_patient_whose_released_unit_has_changed`.

**Cost.** None. The index keeps its format, and 0.4.0 reads such a key as an unrelated unit.

**Still open.** A record that moves to an unknown ID is not withheld, and a connected node counts and tests it as its own patient at once. Its true patient
has then spent four times the rho of those releases (`test_move_to_a_new_patient_that_only_counts_have_read_withholds_nobody`). Keeping that patient needs a
budget for each patient. Charging the difference to the batch would take at least rho 0.017 for each open test from all its patients, to keep one.
Leaving moved records out of the counts and tests would hide the regrouping that those must notice. A filter that reads the patient while its batch has the difference left would work, but every
reader of the index would need it, including the tests and counts that read before they pay. It was not built.

Charging the difference has a second flaw: the exchange sees each charge, so it would learn that one patient's records were separated and merged again. Keeping the moved record in its former unit for all releases
would cost nothing, but a true split of patients would then never take effect, and a threshold between the two would depend on the records. Neither was built.
