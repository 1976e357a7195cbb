# A renumbered export erased patients who had not withdrawn

**Found by** an independent model tester of the clinic's commands and readers.

A clinic erased 15 patients, and its next export numbered the others from 1 again. `add` exited with 0, and destroyed and
blocked 30 records of other patients. `erase --batch` and a correct export restored nothing.

**Cause.** A record that a file shows under an erased ID is erased. The check against implausible unions tolerates 3 IDs
or 1%, because a wrong union can be undone. One with an erased ID cannot. The same held for an erased record ID, and for an
erased patient's record under a stored patient's ID.

**Fix.** `add` refuses any link that would erase a record of another stored patient, unless `--merge-patients` is given. One
case still needs no option: an ID that the file lacks becomes an erased ID that never had a record. That is how a correction
completes an `erase` that had failed with `not_found`. A stored record's ID may not be replaced by an erased record's.

The same tester found that a cumulative export which corrects an ID was refused if it omitted one of that patient's erased
records. `require_reexport` counted them as missing. It now does so only if the patient is erased.

An independent model tester of the clinic's fixes then showed that a stored record without a record ID was still destroyed:
a cumulative export numbered from 1 gave it an erased record's ID, and the check covered only records that had an ID. It now
covers every stored record (`test_first_record_id_of_a_stored_record_may_not_be_an_erased_one`). If both are encodings of one
image, the clinic must erase the stored one itself.

**Tests.** `test_renumbered_export_erases_no_other_patient`, `test_clinic_decides_whether_a_stored_patient_is_an_erased_one`,
`test_renumbered_record_ids_erase_no_other_record`, `test_id_is_corrected_by_an_export_that_omits_an_erased_record`.

**Cost.** A true correction to an erased patient's ID needs `--merge-patients`. A new patient who is given an erased ID is
still skipped and counted as erased, since nothing tells them from the erased patient's return.
