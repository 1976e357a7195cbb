# Quote throughput

Current figures and their method are in `docs/measurements/performance.md`.

## First figures

The first estimator, with 400 sellers of 20,000 rows, 10 workers and a machine at a load average of 80:
6,000 quotes an hour with no miss, p50 0.39 s and p99 2.9 s. Offered 49,000, it served 23,500.

## To 459,000 an hour

Only the whole step from `baseline` to `72a2e5d` was timed alternately: 191,000 to 575,000 quotes an hour
at the median on 40 sellers. The changes were not timed one by one, so this table gives the evidence that
led to each. Ten minutes on the full market then served 459,000 of 518,000, with a p99 of 5.4 s and 173
worker milliseconds a quote.

| Change | Evidence |
| --- | --- |
| Test a named seller for harm on the cached proxy, not with its own surrogate fit | The fits took 75% of valuation time in a profile. The same commit added the MLP surrogates, which cost 260 ms below 400,000 rows |
| Refuse a job that has waited `max_queue_seconds` | Under overload the p99 was 22 s before and 7 s after, together with the cheaper quotes |
| Share prepared tasks through the store | At 4,000 sellers one node served 85,000 an hour and each of 16 served 55,000. Nodes logged many repeated preparations of spilled tasks, at 1 to 3 core-seconds each. Not measured again |
| Read immutable evidence without a quorum round trip, store a pilot's state less often, and batch the evidence log | With 37 nodes the primary used 5 cores and finished 9 to 16 pilots a second. Three concurrent pilots a node instead of 16, with the reads changed, gave 14: no clear gain. The other two came later and were not measured at this scale |

## The workers' caches

Workers were far slower under load than a warm process, for two reasons. Each had its own cache of each
task. And the key of every cached estimate held the joint pilots, so one finished training job emptied
all caches. The costly part of an estimate is now cached without them, in memory that the workers share.

A replay in one process isolated this: 700 requests for each of two tasks, 400 profiles scaled to full
size, four simulated workers, and a new joint pilot every 25 requests. It used the second estimator, on
a busy machine. All rows gave identical valuations.

| Code | Mean CPU ms a quote, three rounds side by side |
| --- | --- |
| Before | 89, 73, 74 |
| Estimates cached without the joint pilots, 64 MiB for each task in each worker | 51, 45, 44 |
| The same in one shared cache of 96 MiB | 43, 36, 41 |

Most of the gain is the cache key. Sharing adds about 15%, in a fifth of the memory, and removes the
wait for a particular worker. On the last row, glibc's allocator thresholds cut page faults from
958,000 to 50,000 and system time from 3.4 to 0.4 s. The mean did not move beyond the noise.

## The tail

With 160 full-size sellers, each cell is one run on a quiet 32-core machine. It gives the p99, and in
parentheses the sellers' training and audit milliseconds a quote.

| Nodes x workers | Workers' nice value | 520,000 an hour for 33 s | 920,000 for 8 s |
| --- | ---: | ---: | ---: |
| 4 x 8 | 0 | 5.1 s (61) | 5.4 s (30) |
| 4 x 8 | 5 | 0.50 s (3) | 0.91 s (0) |
| 4 x 12 | 0 | 2.9 s (79) | 6.4 s (59) |
| 4 x 12 | 5 | 1.7 s (67) | 5.2 s (41) |
| 2 x 20 | 0 | 1.1 s (3) | 0.58 s (0) |
| 2 x 20 | 5 | 0.47 s (17) | 2.1 s (11) |

The experiment was meant to choose a topology, and the sellers decided it instead. One outcome audit
starts a training process at every seller of the mix. These run at nice 10, but Linux autogrouping gives
each session an equal share, and a node with all its workers is one session. The local cluster then lowered
the priority of the sellers' sessions; now only the benchmark does (see below). Fewer, larger nodes and the workers' nice value were adopted on
this weak evidence and on queueing theory; their own gains are not established.

With all of this and the third estimator, ten minutes on the full market served 519,000 an hour with a p99
of 0.96 s and 92 worker milliseconds a quote. The payment p99 fell from 50 to 21 s. The slow payments
appear together with the sellers' training time, so they are probably those with an outcome audit.

## The sellers' priority

Lowering it by default was unsafe: on a busy machine a seller got a 28th of a normal share, missed
audits, and its payments were voided. Any nice value low enough to protect quotes has that fault, and
an unprivileged process cannot raise the exchange instead. Clusters now leave it alone, and the
benchmark has `--seller-nice`, because real sellers train on their own machines.

At half scale (see `overload.md`), with four times the purchases, in alternating periods of 20 s. Each
cell gives the p99, and the sellers' training milliseconds a quote.

| Sellers' nice value | | | |
| --- | ---: | ---: | ---: |
| 0 | 0.91 s (29) | 0.46 s (6) | 1.52 s (85) |
| 15 | 0.77 s (75) | 0.83 s (14) | 0.89 s (13) |

The medians are close. Only the two periods with heavy training suggest a gain, of a factor of two.

## Flat memory

The first soak rose by 1.9 GiB in 30 minutes. It had no leak, but two bounded caches that filled slowly.

- **The result cache** (4,032 MiB) was allocated page by page. Each worker now maps it with
  `MAP_POPULATE`, so it is complete at start-up. A small local market gets a smaller one.
- **24 valuators in each worker**, each with up to 48 estimates and a mapped task. A job prefers a worker
  that has its task, so these lists grew slowly. Rebuilding a valuator takes 1.3 ms, and a worker now keeps 8.

Accelerated soaks, one run each: 400 small sellers, 42 workers, 150,000 quotes an hour, five times the churn.

| Workers' private MiB at minute | 1.5 | 2.3 | 3 | 3.8 | 4.7 | Worker ms a quote |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| 24 valuators | 4,324 | 4,563 | 4,753 | 4,902 | 5,103 | 147 to 162 |
| 8 valuators | 4,192 | 4,356 | 4,426 | 4,447 | | 130 to 151 |

The final soak rose by 0.4 GiB after minute 5, nearly all of it by minute 15. The nodes grew by 60 MiB in one
step, when the first tasks expired, and then stayed level. We did not identify that allocation.

## Wrong guesses

- **The store would limit quotes.** Two linearizable reads and a write cost 20 of 223 core-milliseconds.
  With 37 nodes the workers were still the limit, at 0.41 s a quote. The store limits enrollment.
- **A 30 s sweep finds the sustainable rate.** It showed no refusal at 503,000 an hour, and ten minutes
  at 518,000 refused 11%. A short period ends on its burst and drains afterwards, and starts few training jobs.
- **Idle sellers cost 20 ms a quote.** 400 idle sellers use 0.5 cores, or 4 ms. The rest was training.
- **A soak can share its machine.** Two soaks ran beside other work. In three of their twelve periods the
  p99 was 20 to 48 s, with a job taking five to ten times its CPU time. In one, six payments were voided
  by audit timeouts, two of them with healthy sellers, whose lowered priority is the likely cause.

## Left at release 0.1.0

1. Share one result cache among the nodes of a machine. Recomputing evicted or foreign sellers'
   predictions is about a sixth of a worker's time, and it is what made routing by load lose.
2. Train the MLP surrogate in fewer steps. It is a third of a worker's time.
3. Size the reserve against long jobs by the buyers' demand, as the throttle does. A lightly quoted node
   now leaves half of its workers idle while deliveries wait.

## A harder workload

Everything above used pooled accuracy and one new task in 720 quotes. Release 0.1.0 served 518,000 of those an hour
on the full-size market, with a p99 of 0.67 s. With a new task every 83 quotes, three metrics, both weightings and
rankings, the same release saturates at 131,000 to 169,000.

We expected task creation to dominate. It was 7 to 14 of about 500 worker milliseconds. The cost was in estimates: optimized
weighting made four for each named seller and eight for each mix, and a task was replaced before its cache paid off.
`valuation-cost.md` has those changes. These concern tasks and rankings:

| Change | Its own gain |
| --- | --- |
| Cache trained networks by buyer, training rows and model, and share them through the store | CPU time of an MLP task, cold then cached, for three buyers: 2,745 to 71 ms, 3,667 to 62 and 4,584 to 78. Logistic: 184 to 28, 431 to 39 and 413 to 54. Results are identical |
| Cache the two fits of the validation checks too | At 768 features, in separate runs on a busy machine: 1.0 to 1.5 s before, and 0.3 to 0.7 s after |
| Split a ranking into jobs of 12 sellers, on a quarter of the workers | Saves no CPU time. Five rankings took 16 s of worker time each, and 5.8 s at the median. Not run against the unsplit code |

### What is left, by expected gain

1. Past capacity a quote costs 350 to 381 worker ms instead of 212 to 258. The likely cause is that a client moves a
   task to a cold node after six concurrent requests or 0.75 s. That was not isolated.
2. A quote costs 204 ms in the cluster and 120 in the replay. The replay has 100 sellers instead of 400, runs one task
   at a time and evicts little. We do not know each one's share, nor the cache's hit rate.
3. The replay is still 13 times its roofline, and its profile is flat.
4. Numba adds 49 MiB of private memory to each worker, and the market grew from 20 to 24 GiB. Forking the workers
   from one initialized process would share most of that.

## The cluster against the replay

A quote took 36 to 43 ms in the replay and about 110 in a saturated cluster. We expected missing affinity between tasks and workers.

| Candidate | Evidence |
| --- | --- |
| Affinity, task loading, page faults | On the replay's own processor, a cluster of 32 sellers took 46 ms a quote, with 30 page faults and 0.4 ms of system time. Loading tasks and markets is absent from a saturated worker's profile. Bounded-load affinity was therefore not built |
| The processor | The replay ran on Zen 5, and the quiet machine was Zen 3, without AVX-512. There a valuation took 84 ms at a sixth of the capacity |
| Contention | At saturation, all worker time was 112 to 117 ms a quote, of which about a tenth is tasks and rankings. Shared cores and cache misses were not separated |
| Eviction | In a trace model, 10,000 cached pairs give 4.0 misses a quote, 16,000 give 3.5, and no limit 2.9. Evicting whole tasks gives 3.9 and 3.3, so the ring buffers stay. The cache grew from 96 to 128 MiB a worker; that was not timed alone |
| Copies and checksums | 7% of a saturated worker remain, after the change below |

Arrays are now stored out of band and verified with XXH3 instead of CRC-32. For 86 KB, alternately, a read fell from 44, 59 and
38 µs to 23, 36 and 24, and a write from 44, 62 and 41 µs to 25, 36 and 26. **In the cluster the gain is not established.** One
run served 360,000 an hour with the new cache and one 800,000 with the old, on a host that withheld processor time. Later
runs with the new one served 754,000 (33 workers) and 819,000.

Workers now fork from one initialized process. The market then took 18.8 to 20.9 GiB instead of 23.7 to 24.2, in separate runs.
