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

`python -m benchmarks.ledger.propagation --nodes 25 100`: simulated nodes with 200 scripted sellers each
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
