# A lost site, the backlog of an overload, and slow settlements

[The runs on 320 cores](wide-scale.md#enrollment-and-faults) left five open results. Each was reproduced or explained on one machine.

## Method

Three nodes of two workers each had one Zen 5 core. Three replicas, the archiver, 30 sellers of 5,000 rows and the driver of 6 buyers shared two more, on a machine whose
other cores were busy. The workload was `benchmarks.load --workload wide`, without reissues or faulty sellers, and with all uploads on the nodes' disks. A quote and its share of
new tasks cost the nodes 0.17 to 0.26 core-seconds, depending on the neighbours. At the usual 0.23 their peak is 47,000 an hour. That peak was computed, not held. No answer failed a check.

Simulations are the `large_` scenarios of `benchmarks.load.placement`. Seeds 1 and 2 were used for tuning.

## A lost site

`--events site` pauses a node and the primary for 36 s of a minute. Quotes waited for three things:

1. **A second preparation.** The new owner fetched a task's rows and prepared them again, on a core that was already short. In the simulation that was 92 tasks at once.
2. **Silent holders.** The failed owner holds one copy of those rows, and each call to it had a timeout of 5 s. This was found by reading, and then by a test.
3. **New tasks.** They kept their share of the cores while the survivors' caches were cold.

The election was not a cause, because a quote reads from a quorum.

| Option | Verdict |
| --- | --- |
| Restore faster | It had priority already. Its rows must still be moved and decoded |
| **Copy each quoted task to a standby in another failure domain** | Chosen. The prepared files had 10 to 13 MB, and the standardized rows up to 46. Simulated p99 at load 0.6, seed 1: 6.2 s without it, 2.6 with it |
| Choose the new owner by load, and copy from the standby | Not built. Hashing spreads the tasks, and a busy one gets replicas |
| **Leave a holder once it answers no probe** | Chosen, where another holder remains. It was not timed by itself. The first version left any holder that was not ready, although a node needs no worker to read a chunk |
| Always prepare new tasks at nice 15 | At load 0.68 the simulated p99 fell from 15.4 and 4.1 s to 3.6 and 3.0. But under twice the load, 312 new tasks failed instead of 4 |
| **The same, for a minute after a failure** | Chosen |

| 27,000 quotes an hour, three losses each | Quote p99, s | First answer p99, s | Failed quotes |
| --- | --- | --- | ---: |
| `4a5d4489` | 5.6, 2.5, 5.7 | 16, 17, 23 | 0 |
| All three changes | 1.5, 1.5, 1.7 | 11, 22, 14 | 0 |

The new side ran first, and the sides did not alternate. At 38,000 an hour, which is all that two nodes can serve or more, the old side had 7.9 and 4.5 s. The standbys without the lower priority
had 9.6 and 21.7 s there, while the same work took 1.4 times the CPU time. That run led to the third change, and was not repeated.

| Simulated: 4 of 12 nodes paused, seeds 11 to 13 | Old: quote p99, s | New | Tasks prepared again: old; new |
| --- | --- | --- | --- |
| Load 0.6 | 9.2, 7.4, 10.5 | 2.0, 1.9, 2.3 | 89 to 99; 2 to 5 |
| Load 0.68, beyond the survivors' capacity | 21, 23, 17 | 2.4, 1.9, 2.6 | 91 to 100; 2 to 4 |

**Not reproduced:** the 15 quotes that were refused for their sellers. None was in ten losses here, but only a third of 30 sellers moved in each.
A new owner also scores the whole market again for a task's first search, which a market of 30 does not show.

## The backlog of an overload

Each client queued up to 60 s of quotes for each node. At 60% load, the spare capacity drains that in 150 s. The drivers had hidden this by cancelling unfinished calls between periods, so
`--events recovery` now continues at 30% of the rate.

| Option | Verdict |
| --- | --- |
| Newest first | [Simulated before](server-placement.md#in-simulation): 4.5 s. It also starves the oldest of many concurrent callers |
| Shorten any queue that has stood for long, as CoDel does | Not built. A pool of 200 threads has a standing queue, and each refusal would start the next call, until all of its work was refused |
| Lower the allowed wait while a node's queue overflows | Simulated p99 from 30 to 60 s afterwards: 1.2 s with fixed tasks, but 17 s with new ones. Tasks move, and a new queue has no estimate of its throughput |
| **Lower it for the whole client, and also judge a queue by its oldest call** | Chosen: 1.1 s. A client that has no quote refused behaves as before |

| Five minutes of | SDK | Served, thousands an hour | First 30 s afterwards: p50; p99, s | Next 30 s |
| --- | --- | ---: | --- | --- |
| 430,000 an hour on fixed tasks | New | 250 | 1.1; 21, and 119 refused | **0.20; 0.96** |
| | Old, on the same nodes | 228 | 33; 55, and 332 refused or unfinished | 689 of 1,075 refused, or unfinished 5 s after the end |
| 281,000 on fixed tasks | New | 215 | 0.17; 8.4, and 47 refused | 0.13; 0.47 |
| 100,000 with new tasks | New | 99 | 0.21; 1.6 | 0.17; 0.81 |

These are single runs, with the nodes' files in memory. The last row is twice the peak, and served every quote only because 134 of 219 new tasks were refused.
The first is 1.7 times what was served. Before it, its recovery's rate had a p99 of 1.7 s.

On seeds 11 and 12 of `large_overload`, both sides served 1.03 times the computed capacity. From 30 to 60 s afterwards the p99 was 34 and 39 s before, and 1.0 and 0.8 s after.
The first answers' fell from 33 and 30 s to 8. The cost is 11 to 12% more refusals during the overload: the quotes that used to be served after it.

A client whose queue never reaches 60 s still drains all of it, so a mild overload of a few minutes is followed by a slow minute or two.

## Settlement

`lattice_settlement_stage_seconds` now times the stages. These are means in seconds at 27,000 quotes an hour:

| Run | Payments | Audits for each | Possession audit | Retention of the task | Payout | Whole request |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| With the lost sites above | 22 | 4.1 | 2.19 | 0.52 | 0.05 | 3.3 |
| No fault, and the audits' jobs preloaded | 18 | 2.4 | 1.13 | 0.24 | 0.04 | 1.7 |
| The same, with `worker_idle_seconds = 3600` | 21 | 4.5 | 1.12 | 0.19 | 0.04 | 1.7 |

- **The worker pool's queue was not the cause:** a verification waited 0.03 s.
- **A seller starts a process for each audit**, unless its last job ended within 10 s. That takes 0.21 core-seconds, and the proof 0.035. A clinic has its own machine. In a benchmark,
  up to 36 sellers of a mix start on cores that they share with the nodes. A worker that stays costs each idle seller its memory, and lazy imports would save at most 40%, so neither was adopted.
- **Each exchange worker imported the node's services at its first audit**, because the job was defined beside them: 0.46 core-seconds. With hundreds of workers and short runs, most audits
  were some worker's first. The fork server now loads those jobs. The rows above differ in more than this change, so they do not show its gain.
- **The payments of 20 s or more were not reproduced.** An outcome audit trains a pilot before the payout, which would explain them, but these sellers are too small to get that pilot.

`python -m benchmarks.settlement --node-count 3 --max-seller-rows 40000 --client-counts 16` bought 96 Zipf mixes of 16 narrow sellers, once, on five cores of a machine at a load
average of 57 to 86. It settled 6.8 a second, with a p50 of 2.1 s and a p99 of 3.9, and delivered 5.3. A purchase cost 0.74 core-seconds: 0.30 in the replicas, 0.20 in the nodes' main
processes, 0.15 in the sellers, 0.07 in the workers and 0.03 in the archiver. So the cores were the limit, and the replicas used the most. The hot sellers were not, because payments shared their
audits, at 0.74 a line. Two larger runs timed out while preparing their quotes: one looped on a task that no seller improved, which is fixed, and the other shared its cores.

## Restarted sellers

A seller's node takes 0.32 core-seconds from its start to its first heartbeats, and 30 on two cores were quotable after 6.6 and 6.3 s. Imports are two thirds of that, with no
package above 35 ms, so the node was left as it is. Without cached bytecode they take half as long again.

That puts 108 sellers at 35 to 55 core-seconds on eight cores, which does not explain 58 s. Nor do the 6 refused quotes of that run, whose p99 was 16 s. The timer waited until no healthy seller was
unavailable, while 40 sellers a minute were replacing their commitments. It now counts each seller once, and reports how long each reason lasted. Whether that was the whole difference needs the large cluster.

## Full disks

Superseded tasks are not deleted: a task is valid for 30 days, and only its buyer knows that it has a successor. The default quota bounds each buyer to 20 GiB, and the benchmark lifts it.
Chunks stop at 2 GiB of free space. But the caches of tasks, networks and chunks could take 8 GiB whatever was free, and so fill the disk. They now shrink to 2 GiB once less than 3 GiB is free.
That has run only in a test. A route that deletes a task was not built.
