# How a change reaches every node

## Problem

Each node read every roster from the primary four times a second, so the primary's traffic grew with
nodes times sellers. Each also confirmed two leases and the delivery backlog there with linearizable
reads, which are writes to MongoDB. The target is under one core for 100 idle nodes and 20,000 sellers.

## Options

We expected change streams to win. But each stream scans the whole oplog, including the quotes that its
filter discards. The replicas' cores, from single runs of `python -m benchmarks.alternatives.change_streams`
on a busy machine:

| Quotes a second | No stream | 25 streams | 100 streams |
| --- | --- | --- | --- |
| 0 | 0.4 | 0.5 | 0.7 |
| 2,000 | 2.6 | 3.5 | 5.9 |

That is 16 microseconds for each quote and node, and both grow with the market. Streams are cheaper than
polls when idle, and become the better choice once quotes have a replica set of their own.

| Other option | Outcome |
| --- | --- |
| A numbered log, like the directory's | Not built: all nodes would compete for its next number when sellers reconnect |
| One leased node summarizes the rosters | Not built: presence would stop for a lease's duration just when a node is lost |
| **A feed: one versioned map, which the server updates and filters** | Chosen |

## The design

- A node announces a changed roster in the feed. The others poll a secondary for the entries above their
  version. Any gap is caught up by the same read, and after a removal it returns the whole map.
- Heartbeats are separate and are not announced. A node reads those of its four successors on a ring, and
  removes a silent one from the feed. A node that finds itself removed announces itself again. If five
  neighbors stop together, the last one's sellers are offered for a second timeout.
- A held lease is watched on a secondary, until it has been silent for half of its duration.
- The backlog is read only if the ledger's head has changed, and then only its new payments.
- The directory, catalogue and evidence are [checked on two replicas](quotes-without-primary.md).

## Result

A benchmark since replaced ran simulated nodes with 200 scripted sellers each
and one change a second, on an idle 32-core AMD EPYC. Three alternating runs; one result at 25 nodes was not
recorded. "Before" already has the last item above. The other changes were not timed separately.

| | 25 nodes: before | After | 100 nodes: before | After |
| --- | --- | --- | --- | --- |
| The primary's cores | 0.60 to 0.69 | 0.25 to 0.26 | 1.9 to 2.2 | 0.65 to 0.79 |
| The primary's MB/s | 9.1 | 0.3 | 128 to 130 | 0.9 |
| Both secondaries' cores | 0.83 to 0.97 | 0.83 to 0.87 | 1.8 to 2.0 | 2.4 to 2.8 |
| Longest delay of a change, s | 0.5 to 0.6 | 0.5 to 0.6 | 0.6 to 0.9 | 0.7 to 0.8 |

Nodes still poll, at a constant cost each: 400 would need about 10 cores of the secondaries and 2.5 of the
primary. While payments flow, every node still scans the backlog's index on the primary once a second.

## A fault that the history checker found

A seller failed over from a dead node and then disconnected. The dead node's report of it, with an older
policy and budget, became current again until that node timed out. A closed connection now discards older
reports that differ from it, and a node that really holds such a connection publishes it again.

## From polls to events

Each node still made about 20 reads a second while idle, and every node polled every stalled delivery, which
grows with nodes times payments.

| Option | Outcome |
| --- | --- |
| Change streams | Rejected above. Even without quotes, each stream would scan every node's heartbeats |
| Nodes send events to each other | Rejected on paper: a partition between nodes would need the store as a second path |
| **A capped collection and tailable cursors** | Chosen. The server wakes a cursor only for this collection, and secondaries serve it |

An event is written after its change has committed, and may be lost. So nothing depends on it: a quote still confirms
the logs on a majority, each follower polls every 5 s, and a broken stream makes all followers poll. A roster's event
carries the change itself and the previous roster's number, so a gap is detected and read from the feed. Only the first
three nodes in a payment's or job's rendezvous order watch it. One leased node purges.

100 real exchange processes on ten 8-core machines held 20,000 scripted sessions; the replicas had 6 cores each. Single
runs of 30 s. The polling design was not run on these machines, whose cores are about half as fast as those above.

| | Primary's cores: idle; with changes | Both secondaries | New table quotable: p50; longest |
| --- | --- | --- | --- |
| Events | 1.12; 1.19 | 1.8; 2.7 | 0.67; 1.1 s |
| And heartbeats aligned on the wall clock, just after a restart | 0.74; 0.84 | 1.8; 2.8 | 1.1; 3.1 s |

We had expected the reads to matter. But 0.45 of the primary's 1.12 cores replicated and journaled 150 heartbeats a second
in almost as many batches. Written at the same instant, they share a few. The 3.1 s had another cause: after the restart
no two nodes were connected, so a profile's owner got 99 handshakes at once. Nodes now dial two peers a second in advance,
and ping a connection only while it is in use.

Two further runs of 60 s had a longest delay of 1.6 and 1.2 s. Their primary used 0.83 cores when idle, and 1.01 and 1.06 with
changes. The second wrote the nodes' status every 5 s instead of 2, which gained nothing and was not kept.
