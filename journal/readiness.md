# Readiness, fatal jobs and statements

| Case | Before | After |
| --- | --- | --- |
| Workers killed by one oversized task, with a script that kills at 100 MiB of growth | 93 | 2 |
| Growth of a node's peak memory for a statement of 200,000 lines | Over 50 MiB | 4 MiB |
| A node whose data disk is full | Ready | Not ready. A client of two nodes created 6 of 6 tasks in 1.3 s |

**Fatal jobs.** The pool answered `unavailable`, so each of the SDK's retries cost three more workers for each fit. The answer is now
`limit_exceeded`. Failing at the first exit was rejected, because killing a worker may cost only time. The cause is taken as known
after a `MemoryError`, or if Linux's `oom_kill` counter rose during the job. After any other exit the job runs once more, and the
message says "most likely". That run is on the replacement worker: on any free one, killing all workers would fail an innocent job.
The counter is the whole machine's, and was tested with a substitute file, not with the kernel's killer.

**The disk.** A write probe was rejected, because the SDK judges nodes by the latency of `/ready`, and one byte fits on a disk that holds no task.
Requiring `max_upload_bytes` would make a small, working node unready. `statvfs` with a floor of 16 MiB does no I/O. It misses
quotas and a disk that returns errors.

**Statements.** Streaming the response was not the whole fix. A log's row holds all lines of one transaction, so a page of 1,000 lines
read up to 1,001 rows of 256 lines each. It now scans 128 rows at a time.
