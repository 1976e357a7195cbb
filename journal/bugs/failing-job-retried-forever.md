# A valuation job that could not finish was retried without end

**Found by.** An independent model tester of regressions.

**How it showed.** A job on 100,000 validation rows killed 46 workers in 90 s on a small node. On a read-only disk, jobs stayed
`pending` without a cause, and logged a traceback every 2 s.

**Cause.** An exit during a worker's set-up was always `unavailable`, although the set-up maps a cache whose size is the job's.
That code, and any exception but `LatticeError`, left a job pending, with no delay or deadline.

**Fix.** After a failed set-up, the node starts a worker with the smallest cache. If that succeeds, the exit counts against the
job. An outage is stored with the job and shown as its `error`. The node then waits for half the time that the job has been
failing, from 1 to 60 s, and fails it after a day. Any other exception fails it, if it recurs, with `internal_error`. A limit on attempts was
rejected: a broken node would use them up while the job waits for a slot on a healthy one.

**Test.** `tests/exchange/node/test_job_failures.py`.

**Cost.** A stored job has the new field `outage`. It is outside the job itself, because release 0.4.0 would copy an `error` into
a succeeded job. Not timed.
