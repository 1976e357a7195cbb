# Pacing background work, and losing many nodes at once

Local figures are from three cores of a machine at a load average of 50 to 120, one run each unless stated.

## Enrollment that saturates the primary

**Problem.** [37 nodes with 16 pilots each](scale-out.md#at-3545dab-a-collapse-at-71) saturated the primary. It was replaced as slow, and so was
each successor. A slot was freed after 30 s whatever the cause, so a slow store got more work. Enrollments, and the check of each reconnected
seller's pilots, had no limit at all.

| Option | Verdict |
| --- | --- |
| A fixed number of slots in the store | Each slot is a lease, which costs the primary writes. The right number depends on the hardware and the width |
| The replicas' probes as the signal | They see neither the disk nor the secondaries, and SQLite has none |
| Pausing pilots between rounds | A paused pilot still renews its lease, and its deadline would end it after its seller has paid |
| One queue with priorities | An enrollment would wait for the end of some pilot |
| **Each node times its heartbeat, and adjusts three limits additively up and multiplicatively down** | Chosen. It adds no message. The steps are shares of cluster totals |

A limit below 1 was first a duty cycle. With 400 simulated nodes, all started together and stayed in phase: 400 pilots at first against a capacity
of 60, and over 90 for a sixth of the time. A random idle time keeps the peak under 150 (`tests/exchange/test_paced_slots.py`).

`python -m benchmarks.gateway.mass_enrollment --seller-count 480 --node-count 6`, with the three replicas on one core:

| | Before | After |
| --- | --- | --- |
| All 960 pilots | 130 s | 129 s |
| p99 of another client's writes meanwhile | 0.18 s | 0.13 s |
| Quotable after all sellers restart | 10.0 s | 8.9 s |
| Two of six nodes return | Still empty after 90 s | 71 to 86 sellers on each after 22 s, their start included |

**The elections were not reproduced here.** A pilot costs the nodes twice what it costs the replicas, so two cores of nodes cannot saturate
one of replicas. The table shows only that pacing costs nothing. On 12 machines, 1,200 real wide sellers enrolled with default settings and no
election, but at 3 a second with the median machine 36% busy. Whether the limits or the sellers set that pace was not established: read `lattice_pilot_slots`.
The primary sent about 24 MB for each seller. By arithmetic, the three saved states of a wide MLP pilot and their replication are 7 MB of that.

A training round now stores the seller's checkpoint without first reading it. That was not timed.

## A primary that is merely busy

A probe cannot tell load from a slow machine, but an election can: load follows the role. So a successor that is suspected too keeps its term for
20, 80 and then 320 s. Counting all recent elections was rejected, because unrelated faults would then delay the replacement of a slow machine. Clients
also report whether the primary answers at all, and one that does not is exempt. The test has 4 elections in ten simulated minutes, where a term was 5 s.

## Balancing the gateways

Closing surplus connections would omit their sellers, and a random redial finds the one empty node in 37 rarely. So the gateway names a
destination, and the seller uses the existing failover, which connects before it leaves. A node that has just died looks empty, so the heartbeats are read first.
A seller behind a load balancer does not list the destination, and stays.

## The frozen seller

40 quotes had offered a seller 20 s after it froze. We had blamed the ring of watchers, which added only 2 s. A stopped node's sellers were
offered for 20 s by design, after up to 4 s in which the node itself had not noticed. And each poll counted for at most 1 s, however long it took on a busy node.

The 20 s existed because a seller waited 1.5 s for each gateway of a lost site. A shorter delay for all would multiply the handshakes of a
mass reconnection. But a busy gateway's machine still accepts the TCP connection, so only an unanswered one now gets 0.4 s. That leaves room to call the
remaining sellers `presence_unconfirmed` after 12 s. The watchers announce silent nodes, so that all nodes count from about the same time.

With 96 scripted sellers, a third froze, and 2.5 s later four of eight nodes were killed. The answers were right again 24.1 s after the freeze before, and 15.1 s after.

## A lock holder that dies

| Option | Verdict |
| --- | --- |
| A shorter `transactionLifetimeLimitSeconds` | It would abort every transaction of a distant node, even with no waiter |
| The supervisor aborts idle transactions | The same, and it lists all sessions four times a second |
| Abort at the takeover of a lease | The lock has no lease, and a takeover needs 3 s |
| **A waiter that sees no commit for 0.6 s kills a holder that has been idle for 1 s** | Chosen. An abort is always safe |

The primary was paused, and the first holder under the next one exited. Another client committed 5.9, 5.1, 5.2, 5.2 and 5.2 s after the pause without
the monitor, and 2.6, 2.4, 2.6, 2.7 and 2.6 s with it, alternately. The test that asserted 5 s now turns the server's limit off instead, and asserts no time.

## A lost site

Three network namespaces each had one core, a replica and a node with one worker. A fourth had 16 real sellers and the clients. A site's bridge port was
removed under 60% of the peak, which the harness measured before each run. No quote failed, and none omitted a seller.

| Peak, quotes a second | Cut | p99 before, s | p99 of the minute, s |
| ---: | --- | ---: | --- |
| 50 | 15 s: the primary's site twice, and a secondary's | 0.6 | 7.6, 3.6, 7.2 |
| 37 | 15 s, the primary's site | | 2.2 |
| 36 | 50 s, the primary's site | 0.5 | 1.5 |
| 10, beside the checked workload | 15 s, as in the first row | 8.3 | 7.0, 3.1, 7.4 |

The peak varied with the machine's other load. In the first row the median stayed at 2 to 3 s until the site returned: the two other nodes had 90% of
their warm capacity to serve with cold caches, and never drained the first seconds' backlog. In the next two rows, no call took over 3 s.
The last row's latency says nothing, but its history of 30,822 calls and 267 payments passed the checker, and its longest gap between ledger writes was 2.5 s.

## Stalls that became stated limits

- **A secondary that chooses a silent source** waits inside `mongod`. Only closing its socket from outside would end that, which needs `ptrace` or `CAP_NET_ADMIN`.
- **Health checks among many addresses** have the same rate and the same history as the other clients in the test, so no order of the queue favours them.
- The others each protect a guarantee. `docs/concepts/guarantees.md` gives the reasons.
