# One store, and one durability rule

## The problem

One fact had several homes. Tasks and quotes could be in buyer stores, each with its own archive position, restore and failure modes. And while the single archiver was down,
nodes confirmed payments on copies in `receipts/`, which every restore had to weigh against the archive.

## The decisions

**Buyer stores are deleted.** They existed to take writes off the ledger's replicas, and the rows have left those. A migration copies their documents, and earlier archives are read as if it had run.

**Every node runs an archiver under a lease, and nothing is confirmed without the archive.** [The first design](archive.md) rejected this, because a scan would compete with quotes for the interpreter,
and because a directory is on one machine. A child process answers the first. For the second, `lattice ledger archive` remains as one more candidate. These options were rejected on paper:

| Option | Why not |
| --- | --- |
| The node holds the lease, and starts the child only then | Saves an idle process on each node, but adds its start to each takeover |
| No lease: let all candidates race for each commit | It is safe, but each would copy every object |
| Keep the nodes' copies for markets without an archive | It keeps the whole mechanism for markets that have declined durability. Buyers' receipts can still be imported |

In one run's logs, the next archiver started 2.8 s after a node was killed, and 3.1 s after an archiver was.

`benchmarks.archive.wait_cost` had one client make 30 payments in each run, on four cores of a busy machine. The runs alternated:

| | Median settlement, s | p99, s | Settled a second |
| --- | --- | --- | --- |
| Without an archive | 0.37, 0.42, 0.32 | 1.82, 0.82, 0.75 | 2.0, 2.1, 2.7 |
| With a directory | 0.44, 0.42, 0.39 | 3.46, 2.47, 0.95 | 1.5, 1.6, 2.2 |

The tail was longer in each pair. Its cause was not established.

## What it costs, and what failed

- Sales stop while the archive is unreachable, and during the archiver's comparison after a restore.
- **A holder whose disk hangs still renews its lease.** So it gives the lease up once a request has had no answer for 10 s. The test of that found a blocking write on the event loop, at the end of each scan.
- **The test of two planted replication bugs stopped ending.** The archiver noticed the lost writes and refused the store, so the workload's payments were never confirmed. That test now runs without an archive.
