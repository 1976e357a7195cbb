# A restored buyer store sold a purchase again

**Found by.** An independent model tester of the operator's tools.

**Symptom.** After the backup, a buyer uploaded a rounded draft, then the exact table, and bought. After `restore --buyer-store` it repeated
the second upload, and paid for the same seller again: 20,000 cents for 10,000.

**Cause.** A lineage's ID is a hash of the means of its first training set. That was the draft, which only the lost store had, so the upload derived another ID.

**Fix.** The ledger has each payment's task and lineage. The restore assigns that lineage to a lost task ID, and an upload reads the assignment first.
If the task was uploaded again before the restore, its two lineages are joined.

**Test.** `test_lost_buyer_store_is_restored_without_a_rollback_of_the_ledger`, in both orders.

**Cost.** One more read for each new task, and one for each settled payment in a restore.
