# The nodes place tasks

The design is in `docs/measurements/scaling.md`. It replaces the [routing by reported delay](client-routing.md#routing-by-reported-delay).

## Problem

320 cores [collapsed](scale-out.md#at-3545dab-a-collapse-at-71) at 1.3 times their peak. Each client moved a task to a shorter
queue, the new node had to prepare it and fill its caches, and that work lengthened the queues. A client behind a load balancer had
no affinity at all.

## On a real cluster

Eight nodes of one worker, SQLite, 44 sellers, 30 Zipf buyers and the driver shared 4 cores of a busy machine. The workload was
`--workload wide` with the default SDK, at 192 features and 2,000 to 8,000 training rows. The old side is the parent of `11a0a091`. The new side is
that commit with the later placement commits of its time; the last, on false suspicions, was not timed. The pair with 80 s is on `6c2271ff`. Periods ran in the order of the columns, and the
driver cancelled what was unfinished after each. So the last column shows that the nodes recover, and not that a client's backlog does.

| Side, in order of the runs | Thousands of quotes served an hour, at 45 or 60 offered | Overload: offered; seconds | Served | New tasks an hour | Workers' CPU ms a quote | Then at 30: p50, p99 in s |
| --- | ---: | --- | ---: | ---: | ---: | --- |
| Old | 23.3 | 90; 80 | 16.1 | 0 | 785 | 3.4, 13.8 |
| New | 40.2 | 90; 80 | 32.4 | 360 | 386 | 0.35, 4.8 |
| New | 43.9 | 120; 100 | 36.7 | 432 | 332 | 0.29, 3.0 |
| Old | 26.1 | 120; 100 | 18.7 | 0 | 669 | 0.64, 5.8 |
| **New** | 47.3 | 90; **300** | **40.9** | 864 | 298 | 0.28, 1.6 |
| **Old** | 22.1 | 90; **300** | **19.1** | 72 | 644 | 4.6, 19.4 |
| **New** | 40.6 | 90; **300** | **40.2** | 960 | 304 | 0.14, 1.4 |

The old side's best period served 31.6, at an offered 30, so it kept about 60%. The new side kept 86% and 99% over five minutes, with
nearly all new tasks. Its peak is from 60 s with few finished tasks, which flatters the peak. No answer was wrong. Before the overload, at 30, the p99
was 1.6 to 8.4 s on the old side and 1.6 to 3.1 s on the new: two workers for each core never reached 1 s.

## In simulation

`python -m benchmarks.load.placement` runs the real dispatchers, placement and schedulers for 18 nodes of 3 cores, with scripted costs.
A load of 1 fills the cores if no work is repeated. The old side is the same model with the earlier `client` package, no forwarding or admission of
tasks, and equal priorities; it is not committed. Seed 11, one run each; the design was tuned on seeds 1 and 2.

| Scenario | Old: served; p99 of quotes; of first answers, s | New |
| --- | --- | --- |
| Load 0.6 | 0.59; 1.0; 10.2 | 0.60; 0.30; 5.9 |
| Load 0.9 | 0.84; 18.8; 57 | 0.90; 0.56; 7.9 |
| Load 0.9, behind a proxy that picks a random node | 0.31; 82; 85 | 0.90; 0.67; 9.7 |
| Load 0.8, one node paused | 0.77; 4.4; 43 | 0.79; 0.61; 7.7 |
| Load 0.6, six nodes paused | 0.45; 48; 76, and 750 quotes lost | 0.59; 3.2 and 4.2 (two versions); 13, and none lost. Seed 12 gave 2.5 |
| Load 2 for 300 s (seed 1, the first version) | 0.65 of the quotes, 0.35 of the tasks | 1.92 of the quotes, 0.55 of the tasks |
| From 30 to 60 s after it, at 0.6 | 0.60; 48; 53 | 0.61; 0.47; 22 |
| Load 2 for 300 s, three nodes, no new tasks | 0.82 | 1.00 |
| From 30 to 60 s after it: p99 | 31 | **27**, or 0.44 with `retry_seconds=3` |

The model's quotes are a third of the work, so refusing new tasks lets it serve almost twice the peak's quotes. That is cheaper work, not more capacity.
The last row misses the floor with the default SDK, which holds up to 60 s of refused quotes and then sends them. Serving the newest first would not empty
the nodes' queues either, and a shorter wait would refuse the bulk submissions that the SDK promises to finish. Neither was built.

A later trial served each client's backlog newest first (`fixed_tasks_overload`, seed 1, one run). From 30 to 60 s after the overload, the p50 fell from 4.6 to 0.10 s and the p99
from 34.8 to 4.5 s, but 7% more quotes failed during the overload. It was not kept: it still misses the floor, and new calls can starve the refused ones.
Using that order only for an old backlog was not tried.

Each part by itself, at load 0.9:

| Without | p99 of quotes, s | Of first answers, s |
| --- | ---: | ---: |
| Nothing | 0.56 | 7.9 |
| The choice by load: the training set's own node always | 0.55 | 24.4 |
| Replicas | 1.12 | 9.7 |
| The lower priority of preparations | 1.36 | 9.1 |
| Forwarding of uploads, behind the proxy (seed 1; with it 0.88 and 9.4) | 0.75 | 15.2 |

## Options

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where the owner is recorded | In the memory of a rendezvous node | A lease in the store stops failover during an election, and adds writes. Hashing alone is the second row above |
| How load is learned | By probing three nodes for each new task | Reading all heartbeats grows with nodes times nodes, and is seconds old |
| How a request reaches the owner | Forwarding, and a header that lets the SDK skip it | A redirect fails behind a proxy, and earlier SDKs refuse it |
| The unit | A task, which prefers its training set's node | A busy training set would pin all of its tasks to one node |
| What is refused first | New tasks | Refusing quotes wastes the preparations that are already paid for |

## What failed

- **An idle worker is not an idle node.** The scheduler leaves workers idle beside a queue, so the first rule added replicas under overload. A test found it.
- **Rankings starved under overload**, at 20 to 37 s, because each of their consecutive jobs queued anew. A request now keeps its position, and neither it nor the task's first
  quote is refused for delay. In the next runs the median was 9.5 s, and the p99 of the first search fell from 64 to 13 s with the last of these changes.
- **One limiter for all nodes** let one node's HTTP 429 hold back every task. With one for each node, a client's successes were often over a second apart, which the
  limiter took for outages, so it admitted waits of 170 s and 144 quotes timed out. With a relative threshold, 9 did.
- **A lost site's timeouts added up**: the client's node, the directory, the owner. Probing the directory nodes together gained nothing that we could measure, and priority for restorations
  took the p99 from 3.8 to 3.0 and 3.3 s. Failing over to a node that has just answered gave 2.7 and 3.1 s. Seeds differ by as much. What remains is mostly the restoration.
- **A fixed tolerance of 0.5 s** made nodes suspect each other on 11 machines with up to 41% of stolen CPU time. A ping now tells a slow store from a silent node, and false alarms raise the tolerance.
  That has run only in tests.
- **Little client code became unnecessary.** The cost model, the warm sets and the moves after HTTP 429 are gone, and the placement call is new. Most of the transport detects failed
  nodes and dead connections, which the nodes cannot do for a client.

## Not built

- A session of their own for simulation workers, with the lowest autogroup priority. Beside any other busy session they would get 1.5% of a core, which would also starve the tests.
- Joining a hedge to its first attempt at the owner. Duplicates were about 1% of the valuations.
- Counting large tasks as load.
