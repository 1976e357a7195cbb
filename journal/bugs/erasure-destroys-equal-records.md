# An erasure destroyed other patients' equal records

**Found by.** An independent model tester of the clinic's commands.

**Symptom.** In a sparse table, `erase --patient 1` destroyed 40 records. The 39 others had the same all-zero row, and their own patient and record IDs.

**Cause.** An erasure takes every record with the same fingerprint, because one image may be filed under two patients.

**What failed.** We spared a stored record if it and the named one each had their own patient and record ID, and undid that. An independent model tester
showed that it was worse than the bug:

- An image that an export had twice, under a patient and a mistyped ID and with row numbers as record IDs, survived that patient's erasure without a warning.
- The matcher tells equal rows apart only by patient. So a later export with new pseudonyms erased the spared rows anyway, and two ordinary exports were refused.

The index cannot tell those two tables apart: both have equal features under different patients and record IDs.

**Test.** `test_erasure_spares_an_equal_record_with_its_own_patient_and_id` is an expected failure.
