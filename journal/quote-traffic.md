# Keeping quotes and tasks away from the ledger

## Problem

A new task follows every 83 quotes, and wrote its request (1 MB) and its prepared file (2 to 3 MB) to the ledger's
replicas. At 3,000 quotes a second that is over 100 MB/s in the oplog that payments wait for.

## Changes

**Prepared tasks are no longer stored.** Another node prepares the task again from the stored networks, which costs about
as much as fetching it. That removes two thirds of the bytes, by the files' sizes.

**`buyer_stores`** moves the rest to other replica sets.

| Assignment of a buyer to a store | Outcome |
| --- | --- |
| MongoDB's sharding | Rejected: it needs routers and configuration servers, and hides the replicas that a quote reads and writes without a primary |
| A hash over the configured stores | Rejected: adding one moves buyers, so every miss must ask all stores, and one failed store stops all new tasks |
| **Recorded in the directory at admission** | Chosen. Nothing moves, so an existing buyer cannot be moved either |

With 4 nodes, going from 66 to 179 quotes a second took the buyers' primary from 3.3 to 7.4 MB/s. The ledger's stayed at 0.3 MB/s.

**One paced query for all checks.** A log's check waited for the previous check and then for the 30 ms pacing. Logs and
lineages now join one batch directly.
`python -m benchmarks.ledger.quote_cost --seconds 8 --rate 560 --payment-rate 1`, alternately, at a load average of 30:

| | Store's share of the latency, p50 ms | Replicas' core-ms a quote | Node's |
| --- | --- | --- | --- |
| Before | 116; 116; 152 | 3.8; 3.4; 4.6 | 1.6; 1.6; 2.0 |
| **One batch** | 90; 97; 92 | 3.7; 3.3; 4.3 | 1.5; 1.6; 1.8 |
| And insertions aligned on the wall clock, every 50 ms (not kept) | 88; 129; 93 | 3.3; 3.7; 3.9 | 1.7; 1.8; 1.9 |

An earlier series at a load average of 40 to 70 was inconclusive: 152, 204 and 170 ms before, and 135, 225 and 121 after.
Alignment, which helps 100 nodes' heartbeats, gave no clear gain with four nodes.

A node sends at most 67 reads a second to the ledger's replicas and 25 insertions to each store, whatever its rate of quotes.
