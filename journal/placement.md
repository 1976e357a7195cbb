# Placement by task or by seller

Clients chose the nodes then; [now the nodes do](server-placement.md). The parent of `11a0a091` has both benchmarks below.

## Problem

The busiest of 600 buyers sends 14% of all quotes, which is five nodes' work at 34 nodes. A task is cheap only where its
results are cached, and a node that serves any task must map any seller's profile.

## A hot buyer

`python -m benchmarks.load.routing --scenarios many_nodes` simulates the SDK's routing at about 77% load. One seed and
24 s each:

| | Worker ms a quote | p99, s | Of the two busiest buyers, outside bursts |
| --- | ---: | ---: | ---: |
| 4 nodes and 60 buyers | 86.6 | 1.74 | 0.3 |
| **34 nodes and 600 buyers** | 92.6 | 1.85 | 1.0 |
| With four candidate nodes a task instead of two | 94.2 | 2.01 | 1.0 |
| That, and half the thresholds for leaving a node | 98.3 | 1.84 | 0.6 |
| Lower thresholds, and a further node for every 8 outstanding calls | 98.3 | 2.10 | 0.6 |

Spreading sooner costs 6% more work and leaves the p99 to the bursts, so the defaults stay. A busy buyer spreads because
its tasks hash to different nodes. A single busy task spills down its own fixed order, so only those nodes warm a cache
for it. Results are not copied between nodes. Beyond this load the large cluster degrades first: at 87% its p99 was 3.8 s,
against 1.7 s.

## By task or by seller

`benchmarks.alternatives.seller_placement` sends a named mix to the node of one of its sellers; searches still go by task.
Four 8-core machines, 400 sellers, skewed traffic at 745,000 quotes an hour for 30 s, alternately:

| | Busy cores | Of which valuations | p99, s | MB/s between machines |
| --- | --- | --- | --- | --- |
| **By task** | 18.9; 19.2; 19.8 | 14.9; 15.0; 15.5 | 0.77; 0.56; 1.22 | 17; 17 |
| By seller | 23.2; 23.2; 21.9 | 20.2; 20.3; 18.5 | 1.28; 1.19; 1.12 | 34; 25 |

Valuations are in elapsed worker time. By seller, every node reads and prepares every task, and fits the popular sellers for it again.
Splitting one valuation among its sellers' nodes, which would also shard the profiles, was not built.
