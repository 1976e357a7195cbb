# A gateway without workers kept its sellers

**Found by** an independent model tester of the fixes. It is a twin of [the jobs' leases](node-without-workers-keeps-leases.md).

**How it showed.** An erasure was still pending after 125 s, and the healthy node refused quotes with `commitment_changing`.

**Cause.** Updates, enrollments and solo pilots need the workers of the seller's gateway. The seller retried on the same connection.

**Fix.** A node announces that it lacks workers or disk space. After 5 s of that, and while some peer has no shortage, it sends its sellers the
notice of a gateway without a store, which clinics of earlier releases follow too. The balancer sends it no sellers. It refuses nobody, because a
clinic may know no other gateway, and can still be quoted and audited there. A node whose workers start, but lack the memory for one job, announces nothing.

**Tests.** `test_gateway_without_workers_advises_a_failover_only_to_a_healthy_peer`, `test_full_disk_is_announced_until_it_has_space`.

**Cost.** One more field in a node's announcements, which release 0.4.0 ignores. A clinic that reaches only impaired gateways, and several of them, moves every 5 s. Not timed.
