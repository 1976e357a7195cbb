# Resuming within 5 s of losing the primary

## Problem

After `kill -9` of the primary, settlement paused for 2.2 to 2.5 s, as in the prototype. A primary
that went *silent* (paused, or its packets dropped) stopped settlement for 6.1 to 7.8 s. We first
suspected the client, but the servers' logs showed a new primary after 2.5 s that could commit
nothing.

## Steps

Longest gap between payments at 50 a second, on a shared machine with a load average of 50 to 75.
Each row includes the changes above it, except the second.

| Change | Paused primary | Partitioned primary |
| --- | --- | --- |
| Election timeout 2 s, heartbeat 500 ms | 6.1 s in 3 of 3, the whole pause | 6.4 to 7.8 s in 6 |
| Log fetcher gives up 1 s after its wait, and does not reconnect | 3.4, 3.6, 6.2, 6.2 s | Not run |
| It gives up after 2 s instead; heartbeats time out after 1 s | 3.7 to 4.7 s in 8 | 2.8 to 5.4 s in 12 |
| Heartbeat every 150 ms | 3.2 to 3.6 s in 8 | 3.1 to 3.7 s in 12 |

1. The remaining secondary was still waiting for log entries from the old primary. Its socket timeout
   is half the election timeout plus `oplogNetworkTimeoutBufferSeconds`, 5 by default.
2. The shortest timeout was wrong. It fired just before the heartbeats had marked the primary as down,
   so the secondary chose it as its source again and stayed blocked until it resumed. The fetcher has
   to time out after the heartbeats do.
3. The first commit still came up to 0.5 s after the secondary had switched. Its progress reporter
   was blocked on the old primary too, so its position reached the new one only in heartbeats.

## A second round

On separate machines, whole purchases still resumed after up to 5.4 s, and the fetcher's 3 s set the
pace. The third row above had changed two things at once: with heartbeats that fail after 1 s, the
shorter fetch timeout had never been tried. Paused primary, at a load average of 35 to 60:

| Change | 10 payments a second | One write after about 1 s without any |
| --- | --- | --- |
| None | 3.3 to 3.6 s in 8 | Not run |
| Fetcher gives up after 1 s; the driver's connect timeout is 1.5 s, not 2 | 2.5 to 3.0 s in 8 | 2.2 to 2.5 s in 5, **over 12 s in 5** |
| The primary appends a no-op entry when its log has been idle for 200 ms | See `docs/internals/replicas.md` | 2.3 to 2.9 s in 30 |

The two timeouts changed together, because each alone would have left the other as the limit. Under
load the second row looked finished. But the fetch timeout runs from the last reply, which on an idle
set can be 1 s old, so it fired before the heartbeats had failed, and the secondary chose the silent
primary again. The idle test pauses the primary at that worst moment. With keepalive entries the
margin is about 0.35 s on an idle set and 0.85 s on a busy one. A secondary that is itself stalled for
that long at the moment of the fault can still take the slow path, which costs time only.

A shorter election timeout than 2 s would cause elections on a machine that is merely busy, and was
not tried.

## A third round: the seconds after the first commit

Whole purchases on separate machines still took over 5 s in 2 of 7 leader losses, and in 5 of 11 in a
second run. Both earlier rounds had measured the first commit, from one node. The fault runs' histories
showed reads answering again after 2.2 to 3.5 s, but three to five times slower than usual for as long as
the old primary stayed silent. A purchase is a chain of such steps, two of them under the ledger's lock.

The cause was the progress reporter of step 3. It stays blocked on the silent primary, so not only the
first commit but every one waits for a heartbeat. One client writing in a loop, with a paused primary
and a load average of about 35; two faults a row unless stated:

| Change, with those above it unless it failed | First write, s | Twelve more, s | Later writes, ms (usually 17 to 34) | Idle cores of the three servers |
| --- | --- | --- | --- | --- |
| None | 2.5, 2.6 | 3.4, 4.4 | 109, 153 | 0.22 |
| `dropConnections` to the old primary: failed | 2.5, 3.0 | 4.1, 4.3 | 115, 136 | 0.23 |
| No catch-up phase, which waited for the silent replica | 2.2, 2.3 | 3.7, 3.7 | 118, 151 | 0.24 |
| Heartbeat always 50 ms | 2.2, 2.2 | 2.8, 2.8 | 32, 51 | 0.37 |
| Always 20 ms (one fault) | 2.3 | 2.7 | 22 | 0.61 |
| 150 ms, and 25 ms while a voter is silent (four faults) | 2.3 | 3.4 to 3.5 | 26 | 0.22 |

The last row is free in normal operation, but starts late: a change of configuration first waits 1 s
for the silent replica. We kept it, and halved the usual interval to 75 ms for that first second.

Two more changes were independent of these:

- A *killed* primary needs no timeout, because its machine refuses connections. The survivor with the
  best log now calls `replSetStepUp` when it sees that. It is an ordinary election, so it adds no safety
  argument. It took the first write from about 2.2 s to 0.25 to 0.35 s in four faults. The quotes
  that queued during those 2 s were the likely cause of the refusals at peak load.
- Waiters for the ledger's lock were served in random order. See [ledger-commit.md](ledger-commit.md).

All together, alternately with the old code, six faults of each kind
(`benchmarks.ledger.recovery --faults leader_kill leader_pause --repeats 2 --nodes 5 --rate 25`, seeds 1 to 3):

| Primary | Longest gap before | After | Slowest payment before | After |
| --- | --- | --- | --- | --- |
| Killed | 2.2 to 2.6 s | 0.3 to 0.4 s | 2.8 to 6.1 s | 0.7 to 2.2 s |
| Paused | 2.3 to 3.1 s | 2.1 to 2.5 s | 5.7 to 7.7 s | 3.3 to 4.0 s |

The gap alone had hidden the fault, so the benchmark now reports both.

The 9.7 s case of the first run was only partly a failover. It is counted from the last settlement before
the fault, and from 3 s before it until 3 s after, a full delivery backlog refused nearly every new payment.

## A fourth round: failures that the replicas do not see

An independent history on separate machines found single faults that stopped the market.

| Fault | Cause | Change | Its gain alone |
| --- | --- | --- | --- |
| The primary is cut from the nodes only | Elections consider only links between replicas | Nodes probe each replica twice a second, and leave their verdict on it. The secondaries replace a primary that most nodes suspect | From no service to a slowest payment of 1.8 to 2.9 s in 6 faults |
| It is 300 ms slow | The same | The same | From no election to a slowest payment of 3.9 to 5.6 s in 6 |
| Its disk is slow | The same | The secondaries replace a primary whose journal stays behind both of theirs | A stalled journal gets a new primary; not timed under load |
| It is paused | PyMongo's TLS handshake has no deadline | The handshake ends after 1.5 s, or when the server's heartbeat fails | Without it, the test's writes fail at their deadline of 45 s |
| It is cut from one secondary, and later dies | It had taken that secondary's vote | Exclusion needs the third replica to find the peer silent too | From no service to an ordinary election |
| It is silent, about one time in ten | Both secondaries stood within 2 ms, split the vote, and waited 2 s for the third | The survivor with the best log stands 0.5 s after the heartbeats fail | See below |

The split vote is our best explanation of the 5.9 to 6.4 s that the history showed in 3 of 10 losses.
With whole purchases through four nodes on one shared machine, and the primary paused:

| | Faults | Load average | First ledger write, s | A new payment settles, s |
| --- | --- | --- | --- | --- |
| Election by timeout | 10 | 65 to 70 | 2.4 to 2.8, and 5.0 | 3.5 to 4.7, and 6.3 |
| One early candidate | 20 | 30 to 70 | 2.1 to 2.4 | 3.1 to 4.0 |

### Telling a fault from overload

Every test is relative. A node suspects a replica only if the least of its last four probes exceeds
twice both others' latency plus 0.1 s, or if it alone is silent for 1.5 s. Queueing raises the mean but
seldom the minimum, and a busy node or machine slows all three. A primary keeps its term for 5 s in
any case. Hedging delays follow the observed latency, so overload lengthens them. The store's tests
on two cores, beside two busy loops, suspected a primary only where they had injected that fault.

| Option | Outcome |
| --- | --- |
| A fixed latency limit | Rejected: overload would elect in a circle |
| Nodes call the supervisors | Rejected: another port, address list and permission on every node |
| Nodes may force an election | Rejected: one node with a bad link could depose every primary |
| A journaled probe, to cover the disk | Built, and measured nothing: MongoDB ignores `j` for unreplicated writes. The heartbeats already carry each journal's position |
| A secondary stands at once | Only the fallback: under load its log is behind, and the primary's last writes roll back |
| Step-down over a new connection | Took 2.1 s to reach a slow primary, against 0.15 s over one kept open |

**A step-down must not have a deadline.** Ours reached the server as `maxTimeMS`, and interrupted it
while it waited for its stalled disk. That left its log's truncation point set, and MongoDB 8.0 crashed
when it was next elected. The regression test for the stalled disk now checks that point.

### What remains

A secondary that is choosing its source in the very second that the primary goes silent waits 30 s for
it, and nothing commits meanwhile. We saw that only with replication paused by a fail point, and found
no setting for it. Quotes continue.

A replica that both others cannot hear for 30 s still loses its vote, and cannot then replace a second
one that dies. Forcing its vote back would break the argument of [replica-rejoin.md](replica-rejoin.md).

## A fifth round: where the seconds go

At 80% of peak load, settlement resumed within 5 s in only 26 of 36 losses of the leader, with a median of 4.3 s
and a maximum of 12.6. The histories, the servers' logs and a trace of each ledger transaction gave this for a silent
primary on one site, in seconds after the fault:

| Step | Before | After |
| --- | --- | --- |
| The heartbeats fail | 1.1 | Unchanged |
| A secondary is elected | 1.7 to 1.8 | 0.25 earlier by construction; not traced |
| The other's fetch times out, and the driver leaves the old primary: reads answer | 1.9 to 2.7 | 2.1 to 2.5 |
| The same after a bridge partition of 45 s, from the kill | 4.7 to 6.2 | 1.2 to 1.6 |
| A new transfer is confirmed | 2.5 to 4.2 | 2.2 to 3.6 |
| Between the last settlement and the next, for all single faults | 1.4 to 12.6 | 1.1 to 4.6 |

There is no committer's lease to wait for. The time after the first read went to turns at the lock, on a primary
whose two cores were 80% busy before the waiting calls arrived.

| Change | Its gain |
| --- | --- |
| A secondary may follow the other while the primary finds a voter silent. It then does not stand for election | The bridge's row |
| [Four round trips under the lock, and no abort](ledger-commit.md#round-trips-under-the-lock) | See there |
| Open connections to every replica, and separate ones for the lock | Not timed alone |
| At most two batches of linearizable reads in flight for each node. Each read is a replicated no-op, and there were 200 a second | Not timed alone |
| The election starts 0.2 s after the heartbeats fail, not 0.45. On three sites it had ended after the fetch's timeout, and commits once resumed only after 3.8 s | Not timed alone |
| A job's reservation runs beside the audit, and the retention beside the confirmation. The result is not read again | Not timed alone |

A fetch timeout of 1.5 s would gain about 0.5 s. It was not built: it would leave 0.1 to 0.3 s of margin against
a stall of 30 s, and the driver would have to be interrupted through its private pool.

Three of 25 losses still missed. One took 5.4 s with a lost site. One took 5.5 s beside a skewed clock and near an
operator's pause of settlement. One took 8.7 s: a node crashed 3.7 s into it, probably while it held the lock,
which the server frees after up to 4.5 s.

Before this round:

The ledger's pauses, on a 32-core machine at a load average of 30 to 65. Most faults also spoil one
disk, and all 6,707 acknowledged payments survived. Worst of three, from
`python -m benchmarks.ledger.recovery --seed 2 --nodes 5 --rate 25`:

| Fault | Longest gap between payments, s | Slowest payment, s |
| --- | --- | --- |
| Primary killed or restarted | 0.5 | 3.0 |
| Primary paused | 3.3 | 4.6 |
| Secondary restarted | 0.6 | 2.1 |
| All three restarted | 7.9 | 11.7 |
| A second replica restarted while one is down | 7.6 | 16.1 |
| Three more rounds of kills during a recovery | 17.3 | 19.4 |

## Not explained

One immediate restart of the primary paused settlement for 6.0 s, and its server logs were lost with
the erased disks. In 110 repeats at 20 payments a second, the pause was 2.1 to 3.5 s in 107 and 4.5 to
4.7 s in three. Two of those came while the whole machine was stalling. In the third, the servers
committed again after 2.0 s, so the rest was on the client's side. The last 66 repeats traced the
client and did not reproduce it.

Since the third round, the slowest payment across a killed primary has usually taken under 1.5 s, but 2.0
to 3.1 s in 6 of 16 faults, although other payments had resumed after 0.6 s at most. In 22 more faults
with the client's transactions traced, it did not recur.
