# A backlog of approvals starved revocations and settings

**Found by** an independent model tester, in a soak of 30 minutes with faults.

**How it showed.** About one approval a second, from clients that timed out and retried, gave a backlog for the whole run. After minute 10, 51 of 81 revocations
and 33 of 46 changes of settings ended in transport errors. Without faults, 96 clients that requested and rejected withdrawals delayed both on their node by 3 to 7 s.

**Cause.** Approvals, settings and the operator's keys were one target, so each took a write of its own, in order of arrival. A batch of up to 256 ended as a whole,
and built every waiting entry again for each write. Building a request evaluated every approval of the market's history. Requests stayed queued after their clients had left.
A node that kept losing the race for the next entry number had no way to get it.

**Fix.** `LogWriter` replaces the batches:

- Each write takes revocations first, then other changes, then approvals. A request joins the next write, and ends with its own.
- Decisions on different requests share a write. New requests still take one each, which keeps their deduplication and their limit exact.
- A waiting entry is built again only when it is selected, and a request reads only the open approvals.
- After two lost races, a node stores a marker for its priority, and the others defer their lower ones. The marker is advisory, and times out after 5 s.
- An entry other than a revocation gets `unavailable` after 15 s in the queue.

Priorities within a node alone were rejected: a slower node would still lose every race. An approved admission and the rejection of its approval could also share a write, and now cannot.

**Test.** `tests/exchange/node/test_directory_priorities.py`. With the same 96 clients, on two nodes and three replicas, 40 revocations and 40 changes took 0.07 to 0.38 s.
Each side ran once, on a busy machine. The soak was not repeated.

**Cost.** Each write reads the markers from any replica, in parallel with its refresh, and refreshes once more; not timed by itself. A node that dies with a marker delays the lower priorities
by 5 s. The markers are under `index/`, which no archive has. A node of 0.4.0 ignores them.
