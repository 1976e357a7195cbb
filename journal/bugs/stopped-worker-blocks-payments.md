# A stopped worker held payments for ten minutes

**Found by.** An independent model tester of histories.

**How it showed.** After SIGSTOP to the worker of the node with a seller's connection, payments to that seller stayed `held`, with
`/ready` at 200.

**Cause.** A call had only its timeout of 600 s.

**Fix.** During a call, the node checks the process every second. It kills one that stays stopped for 5 checks, and repeats the
call without counting an exit. It also kills one that sleeps without using CPU time for 30 checks, which counts against the job,
so that a deadlock ends. A stopped fork server is replaced when a worker is needed.

**Test.** `tests/exchange/node/test_stopped_worker.py`.

**Cost.** One timer for each call; not timed. A debugger cannot hold a busy worker. A worker that spins or waits for the disk
still has only the timeout, but [holds no audit](busy-worker-blocks-payments.md).
