# An erasure destroyed other patients' equal records

**Found by.** An independent model tester of the clinic's commands.

**Symptom.** In a sparse table, `erase --patient 1` destroyed 40 records. The 39 others had the same all-zero row, and their own patient and record IDs.

**Cause.** An erasure takes every record with the same fingerprint, because one image may be filed under two patients.

**Fix.** A stored record stays if it and the named one each have their own patient and record ID.

**Limit.** Without record IDs, nothing tells an equal record from a misfiled copy, and the erased patient's image must not stay. `erase --records` names
features, so it takes them all. A later new record with those features is still skipped as erased.

**Test.** `test_erasure_spares_an_equal_record_with_its_own_patient_and_id`.

**Cost.** An image that was filed under two patients and two record IDs must be erased under both, or with `--records`.
