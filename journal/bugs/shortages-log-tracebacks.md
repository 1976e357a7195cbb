# Each shortage of memory or disk space logged a traceback

**Found by** an independent model tester, in a soak of 30 minutes with both faults.

**How it showed.** The nodes logged about 2,670 tracebacks, which hid any defect's. A repeat on two nodes, with seven faults in 150 s, logged 250.

**Cause.** Every handler of last resort treated `ENOSPC`, `ENOMEM` and a thread that cannot start as defects. The supervisor also logged a traceback for each worker that exited during its start.

**Fix.** One processor of the node's log replaces the traceback of a shortage by its cause, whichever event has it. Workers and the fork server write the same line.
A failed `fork` no longer ends the fork server, and a job that cannot start a thread is `unavailable` instead of `internal_error`.

A soak of 30 minutes on two nodes then logged no traceback. It had 81 faults of 15 s: a full data directory, deleted cache files, a limit on the workers' memory, and killed workers.
Of 1,895 operations, 114 were refused for a worker's memory, and none with `internal_error`. All five purchases were delivered. It did not limit the memory of the node's own process.

**Tests.** `test_shortage_is_logged_as_one_line_with_its_cause`, `test_worker_that_lacks_memory_to_start_logs_no_traceback`.

**Cost.** The line names neither the path nor the code that lacked the resource. A worker's line has no `node_id`.
