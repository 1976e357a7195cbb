# How the ledger commits

## Problem

Any exchange node must be able to move money, on SQLite and on MongoDB, with one copy of the rules.
The target is 500 payments a second with a few very busy accounts. Every quote also needs a
linearizable view of all commitments.

## Options

Prototype figures, on three MongoDB replicas:

| Option | Payments a second | p99 |
| --- | --- | --- |
| One transaction for each step | 49 | 5.8 s |
| The same, queued by buyer | 120 | 2.0 s |
| One writer, batches of 64 | 823 | 125 ms |
| Three competing writers, batches of 64 | 358 | 455 ms |

The last row argued for electing one writer and forwarding commands to it. That needs a lease, a
forwarding protocol and a second failover delay, and it still needs the lock for safety. We tried the
simpler design first: every node batches its own commands and competes for the lock. While a node
waits, its next batch grows, so contention pays for part of itself. Two things differ from the
prototype: batches hold up to 256 commands, and all statement lines of one account in one batch
share a row. Their gains were not measured separately.

On an idle machine this gives about 1,000 payments a second from one node and 800 from four
(`docs/measurements/components.md` has later figures from a busy one). It meets the target, so the elected writer was not built. The cost is latency
when many nodes are busy at once: at 500 a second, p99 is 0.16 s with one node and 1.6 s with eight.
On a shared machine with a load average of 20 to 50, four nodes reached only 644 a second. The
expected load is 1.4 a second. If hundreds a second through dozens of nodes become normal, forward
commands to one node.

Where the time goes, for one node with 256 payments in flight on that shared machine, over 8 s:

| Part | Seconds | Lock held |
| --- | --- | --- |
| Commit, mostly the wait for a majority | 2.4 | At its start |
| Rules and encoding in Python | 1.9 | Yes |
| Inserts, updates and deletes | 1.5 | Yes |
| Reads | 0.7 | Yes |

No part dominates, and the ledger is not on the path of a quote, so tuning stopped there. We guessed
that MongoDB's 300 s snapshot history would slow down the hot rows. With 5 s the result was 416
instead of 328 a second at 64 in flight, and 448 instead of 768 at 256: only noise. The window
stayed, because backups need it.

## Who gets the lock next

MongoDB refuses a conflicting transaction instead of queueing it. With equal retry delays the next
holder was random, and after a failover single transactions lost their turn for up to 2.9 s. We had
also believed that a waiter retries every 2 to 12 ms. In fact each refused attempt then waits 22 to 30 ms
for its `abortTransaction`, which has the transaction's majority write concern.

Five nodes, 60 payments a second, alternately, three runs of 6 s each:

| Delay before attempt n + 1 | p50, ms | p99, ms |
| --- | --- | --- |
| 2 to 12 ms | 192 to 251 | 766 to 906 |
| 30 - 6n ms, and none from the fifth | 213 to 216 | 460 to 669 |
| **40 ms / n** | 203 to 262 | 458 to 618 |
| The same, without the abort | 182 to 216 | 385 to 396 |

The server has already aborted the transaction, so the last row is correct, but PyMongo has no public way
to skip the command. Skipping it alone, without the order, gave p99s of 2,371 and 1,131 ms against 1,733 and
1,456. The delay needs no floor, because the abort paces the attempts.

## The transaction is a program, not a session

An asynchronous `get`/`put`/`commit` session would hold SQLite's write lock across event-loop
iterations of a node that is busy with quotes. Instead, a transaction is an object that names its
keys and then computes its writes. SQLite runs all of it on its own thread. The same shape lets the
property tests run the real batch code on a dictionary, and fail a rule that reads an undeclared key.

## The catalogue

A version counter would make every node reload all listings after each change, and an append-only
log would make start-up time grow with history. We keep one row for each seller, keyed by the journal
sequence of its last change. One scan from the last known sequence is then the version check, the
delta and the initial load. The head row later got that sequence too, which makes the check a
read of one document.

## Clocks

A "latest time seen" in the head row would keep time from going backwards, but one node with a fast
clock would expire every quote for good. Each batch uses its own node's clock, and only expiry
depends on it. Leases use no wall clock at all, at the price that a new process must watch a dead
holder for one duration before it takes over.

## What failed

Both of these appeared only in the full system on Python 3.11, and both come from `asyncio.wait_for`
inside PyMongo. We had assumed that the driver is safe to cancel.

- A cancellation that coincided with a reply was dropped. A lease's renewal loop then never ended,
  and 21 of 800 pilots hung.
- A second cancellation during server selection left the driver's topology lock held by no task, and
  the node hung for ever after an outage.

The first fixes raised the lost cancellation and patched the driver. Now no driver call is ever
cancelled ([store-assumptions.md](store-assumptions.md)). Each bug has a regression test.

## Round trips under the lock

In the fault campaign a deposit took 0.3 s on one site and 2.2 to 2.8 s on three. The lock was held for six
round trips: two reads, because a settlement's accounts depend on its payment, and one command each for
inserts, updates and deletes. Meanwhile each waiter's `abortTransaction` waited for a majority.

`python -m benchmarks.ledger.throughput --round-trip-ms 40 --nodes 6 --rate 12 --seconds 8`, in this order on each
of three 4-core machines, which also ran the delaying proxy:

| Variant | A payment's p50, s | p99, s |
| --- | --- | --- |
| Neither change | 5.1, 4.7, 4.0 | 8.7, 10.4, 12.6 |
| No abort after a conflict | 4.4, 4.7, 4.2 | 9.9, 9.4, 8.7 |
| Four round trips: keys predicted before the lock, and inserts as upserts | 3.6, 3.7, 3.2 | 7.0, 6.9, 5.8 |
| **Both** | 2.6, 3.4, 2.9 | 7.6, 8.2, 5.5 |

The price is peak throughput from one node without delays: 621, 708 and 844 payments a second became 510, 697
and 633. The expected load is 1.4. Skipping the abort uses a private attribute of PyMongo, which a test pins.
The same comparison on a machine with a load average of 60 to 100 was only noise.

| Not built | Why |
| --- | --- |
| Read without the lock, and commit by compare-and-swap | A distant node's read would always be overtaken by a near one |
| Read beside the lock's write, and validate by its counter | Saves one more round trip, but every poll would read, and the two could reach different primaries |
| Forward commands to one committer | It would end the turns, and is the next step. Commands would need a wire format, and a lost committer a fallback |

## Earlier figures

These predate the change above.

`python -m benchmarks.ledger.throughput --seconds 12 OPTIONS`, on 16 cores of an AMD EPYC that also
run the three replicas with mutual TLS on one disk. Other work kept the machine at a load average of 20
to 50. Ranges of three runs.

| Options | Payments a second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| None: one node, 256 in flight | 817 to 996 | 252 to 312 | 374 to 501 |
| `--nodes 4` | 653 to 696 | 334 to 382 | 757 to 917 |
| `--engine sqlite` | 1,576 to 1,835 | 138 to 151 | 208 to 223 |
| `--rate 500` | 488 to 493 | 166 to 230 | 271 to 541 |
| `--rate 500 --nodes 4` | 465 to 483 | 394 to 478 | 889 to 1,077 |
| `--rate 500 --nodes 8` | 445 to 471 | 713 to 1,409 | 1,596 to 3,321 |

At a high payment rate, latency grows with the number of nodes, because they take turns at the lock.

`python -m benchmarks.ledger.history --payments N`, with replicas, on the same kind of machine under
a load average of 90 to 125. Single runs.

| Payments stored | Page of a statement | Page of payments | Verify | Backup | Restore to SQLite | Backup size |
| --- | --- | --- | --- | --- | --- | --- |
| 10,000 | 47 ms | 45 ms | 1.5 s | 1.9 s | 1.9 s | 40 MB |
| 100,000 | 43 ms | 53 ms | 14 s | 19 s | 20 s | 390 MB |
