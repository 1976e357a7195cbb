# Rounded patient IDs merged patients

**Found by** an independent model tester that tried failures from public reports of other tools.

**Symptom.** After a re-export with IDs such as `4.10001E+11`, erasing one patient destroyed 2,006 records instead of 2.

**Cause.** `add` took every many-to-one change of IDs for a correction, and erased by privacy unit.

**Fix.** The reader cannot recognize every lost digit, so `add` judges the effect. It refuses a file in which one ID gains
the records of two others, or in which many pairs unite. `--merge-patients` and `--keep-patients` are the ways out.

Existing directories may hold such merges. The conversion rebuilds which ID replaced which from each record's identities,
and gives IDs that shared a replacement separate *owners*. An erasure follows owners. The budget stays shared until a
file names several owners. Splitting the budget at once was rejected: two true misspellings of one patient look the same,
and would have got a second budget. A tester found that such a true merge could not be restored, so `--merge-patients` now
unites the owners, and an erasure blocks new records under the replacing ID.

The same rule had a second gap: erasing a patient destroyed a record that a later export had moved to someone else. A move
now removes the former ID from the record.

**Tests.** `test_export_whose_ids_lost_digits_is_refused`, `test_moved_record_is_not_erased_with_its_former_patient`, and
`tests/seller/test_migration_v2.py`, whose directories release 0.2.0 wrote.

**Cost.** Format 3 of the data directory. A true merge of many charts needs an option.
