# One timeout of the replicas ended a restore

**Found by** the [archive's benchmark](../archive.md), whose restore of 20 GB ended that way.

**How it showed.** The command exited with 1, and had to be repeated, with another verification of the whole archive. Nothing was lost.

**Cause.** Only the batches of the copy were repeated. The head row, the markers, the first read and the final steps each had one attempt, and the last ones follow the heaviest load.

**Fix.** Each step after the first look at the stores is repeated, also for one buyer store and in `force-recovery`. Each write of the head row is conditional and idempotent: an independent model tester noted that a timed-out one could otherwise commit after later entries. A wrong address still fails after one timeout.

**Test.** `test_restore_outlasts_a_timeout_of_each_write` fails each write in turn, before and after it has committed. `test_delayed_write_of_the_head_undoes_no_later_entry`. On `e1573311`, one restore of 20 GB ended in 297 s, with the replicas' files in memory. That run does not show whether it met a timeout.

**Cost.** A store that dies during a restore is reported after 30 timeouts, as it already was during the copy.
