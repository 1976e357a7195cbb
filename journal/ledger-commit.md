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
(`docs/ledger.md` has later figures from a busy one). It meets the target, so the elected writer was not built. The cost is latency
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
