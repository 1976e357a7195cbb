# Erasing an uncommitted batch did not undo it

**Found by** an independent model tester of the clinic's node.

**Symptom.** After a file with the wrong patient column was erased, the right one kept 0 of 4,000 new records. After a restore,
an erased, uncommitted batch's records were blocked for good.

**Cause.** Only the batch's own rows were removed. Inherited spending counted as a release.

**Fix.** `add` logs what it changes in earlier rows, patients and identities, and which uncommitted batches it relies on. An
erasure reverts the log unless a later file relies on it, and warns then. If training ran while a patient was split, the
patient is withheld. The accountant tracks the batches that have only inherited. A snapshot of the index would have been
simpler, but would also undo the erasures made since.

The model test found two faults in the first version, both after a restore had cancelled a `commit`: the undo deleted
spellings that later files used, and an erased batch lost its patients' limits. A batch without a log now keeps its changes.

**Tests.** The `test_undo_` tests of `tests/seller/test_merges.py`, `tests/seller/test_record_model.py` and
`test_batch_that_only_inherited_spending_can_be_erased_and_added_again`.

**Cost.** 19 bytes for each change, until the first `add` after the `commit`. Stored records that a wrong link to an erased
patient destroyed cannot be brought back.
