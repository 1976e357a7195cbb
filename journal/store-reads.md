# What a quote costs the replicas

Quotes have since left the primary: see [quotes-without-primary.md](quotes-without-primary.md). Other
reads still work as described here.

## Problem

At peak the three replicas spent 20 core-milliseconds a quote. A quote reads the directory, reads the
catalogue and stores itself. MongoDB confirms a linearizable read with a no-op write, so all three
are replicated, applied and flushed on three servers. Alone, at 50 a second, above the idle cost:

| Operation | Replicas' core-ms |
| --- | --- |
| Read of majority-committed data, possibly stale | 1 |
| Linearizable read | 12 |
| Majority write of 3 kB | 16 |

Most of that is a fixed cost for each replication batch, and at this rate a batch has one entry.

There was also a fault. MongoDB guarantees a linearizable read only for a filter that identifies one
document, and our scans and multi-key reads used it. We saw no wrong answer from that.

## Options

`python -m benchmarks.ledger.quote_cost`: 140 quotes a second from 4 clients, on a shared 32-core
machine at a load average of 45 to 65. Latency is the sum of the three operations.

| Option | Runs | Core-ms a quote | Median latency, ms |
| --- | --- | --- | --- |
| Before | 3 | 15.2 to 16.0 | 47 to 56 |
| A. A range read follows a linearizable read of one document, in a causal session | 3 | 15.4 to 15.8 | 55 to 62 |
| **A, and secondaries batch for 10 ms** (`oplogBatchDelayMillis`) | 3 | 10.8 to 11.1 | 68 to 71 |
| A, and 20 ms | 3 | 8.9 to 9.3 | 100 to 103 |

The next rows are single runs from an earlier period, in which "before" measured 18.2 and 31 ms.

| Option | Core-ms a quote | Median latency, ms |
| --- | --- | --- |
| B. Each client commits one write at a time, which confirms all of its waiting reads and carries its quotes | 13.6 | 86 |
| B, at most every 25 ms | 10.4 | 88 |
| B, and secondaries batch for 10 ms | 7.7 | 142 |

We expected B to win, and built it first. It shares a round only within one node, whereas the
secondaries batch the entries of all nodes, and each read also waits for the round in progress. That
latency would apply to every step of a payment. A with 10 ms was chosen. Its price is in the ledger:
with 256 payments in flight, three alternating runs gave 821 to 862 a second, against 834 to 990.
With four nodes at 500 a second, three alternating runs showed no difference (p99 1.9 to 2.0 s against
1.4 to 2.8 s).

The catalogue's version is now in the head row, so an unchanged catalogue costs one read of one
document. Its gain was not measured separately.

Not built:

- **Value from the node's cached directory and catalogue, and check both after the write.** One round
  instead of three, but each refusal needs its own confirmation, and a failed check repeats the
  valuation. It could save at most 7 ms of a quote that costs far more in its worker.
- **A leader lease.** It makes reads depend on clocks, and a paused node must never answer wrongly.
