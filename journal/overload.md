# Floods, bursts and overload

Current figures are in `docs/measurements/performance.md`.

## Problem

At 520,000 quotes an hour, one buyer's flood took the other buyers' p99 from about 1 s to 5.3 s. At
twelve times capacity, served quotes waited 32 s although the workers' queue is limited to 5 s.

The trials below ran at half scale: the 400 full-size sellers, 3 nodes of 7 workers and the driver on 16
cores, with other work on the machine's other 16. Variants were switched in the running cluster, and
each node logged the stages of every quote. The neighbours moved a quote's CPU time by up to 25%.

## The flood

We expected equal shares to starve the busiest regular buyer. That was one of two causes. With every worker
busy there are more runnable processes than cores, so the others' valuations also ran 1.5 to 2 times
longer, and each store operation took twice as long. Order alone cannot fix that: workers must stay idle.

The others' p99 in seconds, at 230,000 an hour with a flood of a million, in alternating periods of 20 s:

| Rule | No flood | Flood | Flood, with equal shares and late refusal |
| --- | --- | --- | --- |
| Throttle by backlog, to half of the workers | 0.54, 0.46, 0.54 | 1.09, 0.83, 0.86 | 1.71, 0.93, 1.28 |
| **Throttle by demand, leaving twice the others' demand idle** | 0.49, 0.40, 0.70 | 0.60, 0.66, 0.96 | 1.04, 1.93, 1.98 |

The last column switches off the throttle, the burst allowance and the early refusal together, so the
throttle's gain is not separated from theirs. The early refusal took the median 429 from 48 to 72 ms down
to 4 to 6 ms. We could not measure a saving in the store, whose reads were already shared.

What failed, all found by a review that simulated the scheduler:

- **A throttle that ends with the backlog never ends.** After one pause of 3 s, the busiest regular buyer
  had a backlog, was held to one worker, and so kept its backlog. It had 33 to 82% of its requests served
  from then on, beside idle workers. Demand (request rate times job time) does not depend on service.
- **Except through retries.** The SDK repeats a refused request for 30 s, which counts as demand: 41 to 49%
  served. A throttled buyer now keeps a quarter of the workers, and all 18 simulated cases recover. A buyer
  whose real load is between a quarter and a half of a busy node can still stay throttled (76% served).
  A floor of a half would end that, and would give a flood what the others' bursts need.
- **Counting a request from its headers** let a stalled body count for ever. Every body now has a deadline.

## Bursts

Strict fair shares, with our first throttle, put a burst's whole delay on the few busiest buyers: the slowest
2% of quotes waited 2.3 to 3.7 s for a worker while the mean was 0.2 to 0.3 s. A buyer may now lead by half a second of the pool's
time, and within that, jobs run in order of arrival.

We also built routing by load. Nodes reported their jobs per worker in a header, and a client moved a
task to its second node while the first was saturated. A trace had shown 36 jobs queued on one node
beside idle workers on another. At 270,000 an hour with a burst every 10 s, alternately:

| Variant | p99, s | Queueing of the slowest 2%, s | Worker ms a quote |
| --- | --- | --- | --- |
| Strict shares, routing by load | 0.66, 1.31, 1.46 | 0.12, 0.92, 1.04 | 92, 98, 103 |
| Allowance, routing by load | 1.37, 0.96, 1.03 | 0.68, 0.24, 0.33 | 111, 102, 104 |
| **Allowance** | 0.62, 0.68, 1.20 | 0.16, 0.12, 0.77 | 87, 93, 95 |

The allowance won two rounds of three; the one that it lost came first, on colder caches. That is weak
evidence, and we kept it because arrival order minimizes the longest wait. Routing by load also lost two
of three rounds here, and all three in an earlier trial. A task's second node has a cold cache, which
cost 10% more CPU just when the cores were the limit. It is removed; commit `68a366a` has it.

## Ten times capacity

Most of the wait came before a node had read the request. An open-loop driver opens a connection whenever none is
idle. Once handshakes fall behind, every arrival opens another. The nodes' accept queues probably
fill too, and TCP then retries with exponential backoff: the machine had counted two million overflows. One run each:

| Driver | Offered | Served, p50 and p99 | Driver's lag, p99 | Inside the nodes | Nodes' MiB |
| --- | ---: | ---: | ---: | --- | ---: |
| One process, late refusal | 9 million | Stopped after 2 minutes at 100% CPU and 1.5 GB | | Mean 4.2 s | |
| Five processes | 5.6 million | 20 s, 50 s | 8.1 s | Mean 3.9 s | 1,683 |
| The next period, on those connections, late refusal | 5.7 million | 4.2 s, 10.6 s | 1.0 s | Mean 4.1 s | 1,705 |
| **Four processes, 8 handshakes at a time to each node** | 4.7 million | 4.7 s, 9.8 s | 0.4 s | Mean 4.2 s | 896 |

So sharding alone did not help, and neither did the cheaper refusal. The limit on handshakes did: the
kernel counted no accept-queue overflow in the last run. A request's wait for a connection still counts
towards its latency. A node does not limit its connections, and clients that open them without limit would
bring the long waits back.

On the whole machine, 11 million an hour still gave a p99 of 18 s and a median refusal of 7 s, with a
driver lag of 0.4 s. That is 1,000 requests a second for each event loop, on saturated cores. That run had no trace, so it
does not separate the wait for a connection from the wait inside the nodes. Next to try: a shorter queue limit
under sustained overload, which would need fewer connections, and accepting several connections in one iteration of the loop.

## One large task

Fair shares cannot help once a buyer's searches of 200,000 validation rows hold every worker, because
a job is not preempted. The scheduler now measures each task's valuations, and counts slow ones among
the long jobs. A threshold on the row count would have missed wide tasks and rankings, and spare
low-priority processes would cost a worker's memory each; neither was built at first.

One node of `b372770` with 4 workers ran with the old and the new scheduler alternately. One buyer kept
12 such searches outstanding for 12 s, while another asked for one small quote at a time:

| Scheduler | The other buyer's quotes | Their p99, s |
| --- | --- | --- |
| Old | 1, 1, 1 | 16.6, 16.3, 15.5 |
| New | 90, 86, 98 | 0.10, 0.21, 0.05 |

The cost is that a slow task gets half of the workers beside another buyer, and all but one alone. A
node with three workers or fewer can still be filled, because an upload, a background job and a slow
valuation may each always run.

That was not enough at 80% load on nodes of three workers: one worker of each was a third of the capacity,
and the others had a p99 of 35 s and 89 failed quotes. Tasks of 25,000 validation rows or more now do get a
low-priority process, started on first use, and no quote has failed in six runs. The measured threshold
rose from 1 s, as in the table, to 4 s, so that an ordinary search on cold caches does not pass it; that change
was not timed by itself.

## Silent connections

Uvicorn's `limit_concurrency` answers 503 to new clients while silent ones keep their connections, and
it does not see a connection before its TLS handshake. The node therefore accepts connections itself, and
evicts instead of refusing.

## Late refusals

Admission and the queue had the same limit of 5 s, so under sustained overload many admitted jobs were refused 5 s later.
For 30 s after such a refusal, admission now allows half the delay. One pool of 14 workers ran sleeping jobs of 0.2 s for 60
Zipf buyers, without HTTP, once for each row. Goodput was 68 to 71 jobs a second in every run.

| Admitted delay | Late refusals at twice capacity | At ten times | Served p50 and p99 at ten times |
| --- | ---: | ---: | --- |
| 5 s | 37% | 1.6% | 4.9 s, 5.7 s |
| **2.5 s** | 9.5% | 0.3% | 2.9 s, 4.0 s |
| 1.5 s | 7.3% | 0.1% | 1.9 s, 2.8 s |

That did not carry over to the whole system. At 15 times capacity through the SDK, the median refusal took 17 s, with a
send lag of 0.9 s at the p99. So requests wait before admission: in the clients' connection pools or event loops, or in the
nodes' loops. Time the stages of one request next, with the clients on another machine.

## Why a large task still slowed the others

We suspected shared cores. A trace of every job showed the result cache instead. One search of 200,000 rows wrote
575 MB into it, and ran for 20 s after its caller had left. Three nodes of two workers ran at 80% of their measured
peak, once for each row, on a machine so busy that the peaks differed:

| Large jobs run in | Quotes a second | Others' cache misses a quote: before; during and after | Worst p99 of 5 s |
| --- | ---: | --- | ---: |
| A low-priority worker on the shared cache | 47 | 0.4 to 1.0; 1.2 to 5.8 | 3.5 s |
| **Temporary workers with private caches, killed when abandoned** | 34 | 0.4 to 0.9; 0.0 to 0.9 | 0.9 s |

The cost is that a large task gets at most a quarter of an idle node's cores. Killing a worker is
cheap because a fork server starts the next.

## Refusing in the client

After HTTP 429, a client limits its concurrent quotes to those that the nodes have accepted. The excess waits in
the client or is refused there. Admission now allows 2.5 s, and a queued job is refused only after 10 s. In the
simulation at 1.6 times capacity, the refusals' p99 was 10 s with limits of 5 and 10 s, 5 s with 2.5 and 5 s, and 0.04 s with
2.5 and 10 s and the larger burst allowance. The client's limit was not timed by itself.

The throttle now starts above all of a node's workers, not half: by arithmetic, the busiest regular buyer passes half in each burst.

One failure: a burst allowance of 2 s for valuations alone starved uploads and the short jobs of payments. At
saturation, a quote waited 1.2 to 2.3 s on average for its task's preparation, and new tasks had a p99 of 20 s. Now
every flow has the allowance, uploads go ahead, and those short jobs are urgent. Together with the preference for warm
nodes, that gave 0.08 s and 10 s, on another machine.

## Shares of the workers

A buyer that asks for more than all of a node's workers gets more than a quarter of them only while enough stay idle for twice the others' load.
Tasks are prepared in `worker_count` further processes, and half as many again for buyers that have none. On a busy core, a quote gets three times its share.
