# An old disk and the excluded replica formed a read quorum

**Found by** an independent model tester of recovery.

**How it showed.** A round of two started an old disk, and the intact replica crashed. A node read from the old disk and
the excluded replica, neither of which had a revocation. The revoked key got 39 of 39 quotes.

**Cause.** A node counted any two running servers. A round of two starts a disk with no barrier, and leaves the third
replica running.

**Fix.** Once a server's durable log has reached the source's position, or the barrier of its rejoin, its supervisor writes
the server's process ID into the spool. A node uses a reply only if that process had the marker before the call and was
still the same after it. A marker on an old disk names an earlier process. Reads that allow stale values, and writes to
the spool, follow the same rule. The phase is `catching_up` until then.

The marker is in the spool because the nodes' role can read that on a disk of any age. MongoDB's maintenance mode was
rejected: it can be set only after the server has begun to answer.

**Tests.** `test_old_disk_and_excluded_replica_are_no_read_quorum`, and the model's invariant `read_quorum`.

**Cost.** One more query when a node meets a new server process. Replicas must be upgraded before nodes. The effect on
throughput was not measured; no call on an established connection has a further round trip.
