# An expired task with `builds_on` could not be uploaded again

**Found by** an independent model tester of recorded histories.

**Symptom.** The upload answered `not_found`, until the task that it builds on was uploaded again too.

**Cause.** That task is older, so it is purged first, and only it had the lineage.

**Fix.** The lineage that `builds_on` gave a task is stored under the task's ID, and does not expire.

**Test.** `test_purged_task_is_recreated_without_the_task_that_it_builds_on`.

**Cost.** One small permanent record for each task with `builds_on`.
