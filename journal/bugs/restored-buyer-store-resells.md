# A restored buyer store sold a purchase again

**Found by.** An independent model tester of the operator's tools.

**Symptom.** After the backup, a buyer uploaded a rounded draft, then the exact table, and bought. After `restore --buyer-store` it repeated
the second upload, and paid for the same seller again: 20,000 cents for 10,000.

**Cause.** A lineage's ID is a hash of the means of its first training set. That was the draft, which only the lost store had, so the upload derived another ID.

**Fix.** The ledger has each payment's task and lineage. The restore assigns that lineage to a lost task ID, and an upload reads the assignment first.
If the task was uploaded again before the restore, its two lineages are joined. That missed the same rows under another task name, so the ledger's
store also maps the ID that a training set would derive to the lineage that it joined. An independent model tester of this fix uploaded a draft first, and was sold the seller again. The restore now also maps each paid lineage's ID to itself
(`test_sold_rows_regain_their_purchase_after_a_draft_and_under_another_name`). Rows that differ from every lost upload still start a lineage, until the sold task's upload joins the two.

**Test.** `test_lost_buyer_store_is_restored_without_a_rollback_of_the_ledger`, in both orders, and
`test_sold_task_without_an_alias_regains_the_lineage_of_its_payment`.

**Cost.** Two more reads for each new task, a small row for each changed training set, and one read for each settled payment in a restore.
