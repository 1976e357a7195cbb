# `restore --buyer-store` exited with 0 without a sold task

**Found by** an independent model tester of the recovery tools.

**How it showed.** A task was sold after the last backup, and its buyer store was lost. The restore printed a warning and exited with 0. A second restore, as from another backup that lacks the task too, did not even name it.

**Cause.** The repair printed its losses instead of adding them to the report, and it skipped each loss that an earlier run had recorded.

**Fix.** After the repair, the command lists each sold task and quote that the store lacks, recorded or not, as a problem.

**Test.** `test_lost_buyer_store_is_restored_without_a_rollback_of_the_ledger`. It had required exit code 0, and now requires 1 and the task's ID from both of two runs.

**Cost.** One more pass over the payments (not timed). Each later restore of that store exits with 1 until the buyer has repeated the upload.
