# A sweeping node without workers kept an audited payment in escrow

**Found by** an independent model tester of the fixes. It is a twin of [the jobs' leases](node-without-workers-keeps-leases.md).

**How it showed.** The payment stayed `held` for the whole 90 s beside an idle, ready node.

**Cause.** Only the holder of the lease `payments` resumes a settlement. It restarted the outcome audit on itself every second, and kept the lease.

**Fix.** After a settlement has failed for lack of memory, disk space or workers, a holder with peers finishes its sweep, releases the lease,
and does not compete for 6 s. Readiness was rejected as the condition: a ready node can lack the memory for one audit, and if no node is ready,
one must still void expired holds. The lease `maintenance` needs neither workers nor the disk, and a pilot's is released by its error.

**Tests.** `test_peer_settles_a_payment_that_the_sweeping_node_cannot_audit`. `test_enrollment_pilots_audit_and_delivery_each_outlast_a_shortage`
puts the other background work through the same three shortages, and `tests/exchange/node/test_job_failures.py` the valuations.

**Cost.** While a settlement fails on every node, the lease rotates, and sweeps can pause for 6 s. Each new holder also drives the payments that are in progress. Not timed.
