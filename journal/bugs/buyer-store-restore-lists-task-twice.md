# A restored buyer store listed a task twice

**Found by** an independent model tester of the recovery tools.

**How it showed.** A buyer repeated its upload into the empty replacement of a lost store. After `restore --buyer-store`, its list had that task
twice.

**Cause.** The key of a list entry contains the task's creation time, and the restore merges row by row.

**Fix.** The restore deletes each entry that is not of the stored version of its task. So does `force-recovery`, which merges in the same way.

**Test.** `test_buyer_store_restore_lists_each_task_once`.

**Cost.** One read for each task, not timed.
