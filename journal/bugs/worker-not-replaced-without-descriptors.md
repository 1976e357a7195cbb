# A worker that died during a shortage of file descriptors was never replaced

**Found by** an independent model tester of the fixes to nodes.

**How it showed.** A node's worker was killed during a job, while the node had no free file descriptor for 4 s. The node served no quote afterwards, but `/health` and `/ready` answered 200.

**Cause.** Before psutil sends a signal, it opens a file to detect a reused PID. That `OSError` left `WorkerProcess.stop`, and ended the task that supervises the worker.

**Fix.** `stop` ignores that error. It has already closed the connection, which ends a worker that still runs.

**Test.** `test_worker_that_exits_without_a_free_file_descriptor_is_replaced`.

**Cost.** A worker that is stopped by a signal during such a shortage is replaced, but its process remains until it resumes.
