# A node without workers kept its jobs and deliveries

**Found by.** An independent model tester of nodes under faults.

**How it showed.** One of two nodes could start no worker. A job and a paid delivery stayed pending beside the idle, healthy node.

**Cause.** A call waited for a worker without a deadline, and its lease was renewed meanwhile.

**Fix.** Once each worker has failed to start three times in a row, the pool answers queued and new calls with `unavailable`. The
caller frees its lease and backs off. The node still takes a lease for each attempt, for a moment, so that a job on a lone node
shows its cause. A possession audit cannot move, because it needs the seller's connection, so such a node verifies the proof in a
thread.

**Test.** `test_job_moves_from_a_node_whose_workers_cannot_start`, `test_payment_settles_while_the_sellers_node_has_no_worker`.

**Cost.** Requests fail after about 2 s without any worker, where they waited. Not timed.
