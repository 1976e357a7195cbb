# Quotes that wait for no election

## Problem

A quote read the directory and the catalogue through the primary, and stored itself there. Any silent
primary therefore stopped all quotes for the 2 s of an election, against a goal of 1 s at p99.

A quote needs less than that. It must know that no change was acknowledged before its request, and
its copy must be on two disks. Neither needs an order among writes, which is what a primary is for.

## Knowing that nothing has changed

| Option | Outcome |
| --- | --- |
| A lease on the node's copy | Rejected: a revocation would wait for it, and a minority would answer |
| Read committed data from two replicas, and acknowledge a change once two show it | Rejected: one quote could see a change that a later one misses |
| A shorter election timeout | Still waits, and elects on a busy machine |
| **Read what two replicas have applied, committed or not** | Chosen |

Only the last was built. An acknowledged write is on two replicas, so what any two have applied bounds
the committed state from above. Nearly always that bound equals the node's copy. The directory, the
catalogue and the evidence are logs, so the bound is a last key, and one query fetches all three for
every quote of 30 ms. A buyer's purchases ride in the same query.

Each assumption was checked:

| Assumption | Finding |
| --- | --- |
| An acknowledged write is visible on that secondary | True in 7.0. In 8.0 a durable entry need not be applied (SERVER-85703), so a read there first waits for the replica's written position. With that wait removed, `test_write_is_never_acknowledged_and_then_missed` fails on 8.0.23 |
| What a replica has applied is committed | No, it may roll back. It is never applied to the node's copy, and only delays the requests that it concerns. A seller with an undecided listing is omitted as `commitment_changing` after 0.4 s |
| An old or empty disk does no harm | It starts only after a barrier on both others, or beside the one complete log. But two replies from before and after a recovery round prove nothing, so both servers' process IDs must have been known before the read |
| Two equal replies are current | Not if a key can return to an earlier state, as absence can. Other reads accept only a revision, and `get_monotonic` makes it the caller's contract |

## Storing the quote

| Option | Outcome |
| --- | --- |
| Answer first and store later | Rejected: a node that dies loses quotes that it issued. They would still settle, but not read back |
| Copy it to a second exchange node | Rejected: a market may have one node, and nodes' disks hold only caches |
| **Hinted handoff to two replicas** | Chosen |

Secondaries accept writes to their `local` database. A batch whose replicated write is 0.2 s late goes
to a spool there, and its node replicates it after the election. If that node dies, any reader, the
periodic purge or a rejoining replica does.

## Comparison

`python -m benchmarks.ledger.quote_cost --seconds 10 --designs DESIGN --rate RATE --faults FAULT`, on an
idle 32-core AMD EPYC, alternately, three runs each. Four nodes, no valuation, and the fault lasts for
8 of the 10 s. Both designs have every fix of [replica-failover.md](replica-failover.md). No quote failed
or missed a replaced commitment.

| Quotes a second; fault of the primary | Figure | Through the primary | On a quorum |
| --- | --- | --- | --- |
| 1,400; paused | p99, ms | 2,259 to 2,388 | 527 to 557 |
| 1,400; killed | p99, ms | 179 to 352 | 180 to 336 |
| 140; cut from the nodes | p99, ms | 2,085 to 2,393 | 519 to 597 |
| 140; 300 ms slow | p99, ms | 3,818 to 4,068 | 589 to 1,045 |
| 140; none | p50, ms | 59 to 62 | 99 to 100 |
| 1,400; none | p50, ms | 79 to 86 | 114 to 115 |
| 4,000; none | p99, ms | 142 to 157 | 200 to 209 |
| 1,400; none | Replicas' core-ms a quote | 1.7 to 1.9 | 1.1 to 1.3 |
| 1,400; none | Of those, the primary's | 0.89 to 0.99 | 0.32 to 0.38 |
| 1,400; none | Nodes' core-ms a quote | 1.0 to 1.1 | 0.6 to 0.7 |

The quorum is the default, and `primary_only` keeps the other. Its 30 to 40 ms are deliberate: a direct
read takes about 1 ms, so without a pause between reads a node would batch almost nothing.

## What went wrong

- **MongoDB ignores the write concern of a write to `local`.** We believed that the spool was journaled,
  until a write succeeded on a server whose journal was stalled. An aggregation with a write concern
  does not flush either. `fsync` does, but takes a checkpoint for each node and batch. The writer now
  watches the server's count of journal flushes rise by two, which costs no extra disk work.
- A secondary refuses `delete_many` even in `local`, because batched deletes try to write the oplog.
- A replica's brief error moved a call on to the silent third replica, where it waited: two quotes took
  2 s. Each replica is now retried until two have answered. In 20 more pauses none exceeded 1 s.
- With separate queries for logs and documents every 20 ms, a node at 100 quotes a second spent 0.35
  cores. One query every 30 ms took 0.19, on a busy machine. The two changes were not timed separately.
- Hedging each quote by itself gave a p50 of 737 ms at 4,000 a second on a busy machine, against 153
  through the primary. Batches are hedged now.
- A secondary that is cut from the primary answers quickly with old data. That is safe but inconclusive,
  so lag counts in the ranking.

## What still waits

A new task, an accepted valuation and a list of quotes need the primary. So does a quote whose task,
purchases, buyer, market settings or any seller's account changed in the last milliseconds before the
fault. A node must have reached a primary once since it started.

One read can be wrong for a few seconds, after four faults: a quote is spooled, its node dies, all
replicas restart, and one of its two disks is lost. Until the third replica has rejoined, the quote may
be `not_found`. It still settles, because the buyer holds the signed copy.
