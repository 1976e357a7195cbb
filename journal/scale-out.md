# Scaling out to 4,000 sellers

Current figures and their method are in `docs/measurements/scaling.md`.

## The problem

The first run on 320 cores kept 68% of one node's throughput per core, against a floor of 70%. Its
reference was one node of the same cluster, and its 40 s periods began with cold caches. Reading the code
for work that grows with the market found the five items below.

## Changes, each by itself

CPU milliseconds at 4,000 sellers, on a machine at a load average of about 50. Old (`74c50c6`) and new
(`dc87ffc`) ran alternately, three times each. The new side of the first four rows is
`benchmarks.load.market_size`; the old side is the same steps on the old functions.

| Change | Step | Before | After |
| --- | --- | --- | --- |
| Keep the pairs of copies, and test only changed tables against all | Summary after one change | 5,154; 4,968; 3,371 | 157; 147; 110 |
| Screen a pair on both tables' largest classes | Summary at start, which now also writes the blocks | 4,432; 4,521; 5,006 | 2,835; 2,810; 2,621 |
| Stack the embeddings in blocks of 128 | A new task's 96 nearest sellers | 105; 100; 76 | 35; 37; 33 |
| Cache the distances by block | The same for a known task | 10.2; 8.9; 8.5 | 1.4; 1.4; 1.3 |
| Follow presence seller by seller | A search's available sellers, on the event loop | 6.7; 14.5; 15.3 | 0.57; 0.35; 0.37 |
| Map a profile on first use, 512 at most | Descriptors in a worker after a search | 4,407, of which 400 from an earlier market | 136 |
| Keep the profiles across restarts | One profile at start (one run) | 18.8, and 250 KB from the store | 0.29, and nothing |

The costs: at 400 sellers, a new task's nearest sellers take 9 to 15 ms instead of 7 to 11, because the
96 profiles are now mapped then. The blocks add 87 KB a seller, and the covariances 38 KB.

## Options not taken

- **Random projection of the embeddings** would cut a new task's scan tenfold, but changes which sellers
  are among the 96. The exact scan is 30 ms, once for each task and node.
- **Blocks by hash of the seller ID** need no bookkeeping, but one change then rewrites a fixed share of
  the market, which grows with it. Blocks of fixed size rewrite at most two.
- **Sharing built profiles through the store** saves 19 ms a seller and node, but a profile (382 KB) is
  larger than the evidence that it is built from, and the store's primary is the scarcer resource.
- **Sharding profiles among nodes** makes a named mix wait for other nodes. At 1.9 GB a node it is not needed.

## The clone test

With 2 classes and 32 features, the means give a statistic whose standard error is 0.25. Five standard
errors below 1 is negative, so a jittered copy (0.11) could never be significant.

- **Covariances alone do not work.** Under privacy noise their ratio for true copies ranged from 0.3 to
  above 1 in the wide families, so they add to the significance, and the means still decide similarity.
- **A shifted copy with a jitter of 1.0 was missed in every family**, which the first benchmark had not
  tried. Noisier rows are clipped more, and that shrinks all class means by one factor. Fitting that
  factor took the ratio from 1.5 to 0.37 in `dermatology`, and detection from 0 to 23 of 24.
- **Regressing on the plain average of the two tables** gave ratios as low as -108 for honest pairs of
  unequal size, because its noise correlates with the difference. The precision-weighted average does not.
- **Covariances are not always new evidence.** A test with independent one-hot tables produced 2 false
  pairs of 435, since there the covariance is a function of the mean. Covariances now confirm only a
  ratio under 0.25 instead of 0.5. No detection in the benchmark's `teacher` and `dermatology` rows was lost.

## The cluster runs

### At `9261bbc`

Every run, in order. Quotes an hour for each core of the nodes' machines, in the saturated period:

| Market | Offered | Served | Note |
| --- | ---: | ---: | --- |
| 400 sellers, 32 cores | 38,000 | 21,500 | At `6dbbcf5`, whose client moved a task away from a loaded node |
| The same | 30,000 | 21,800 | At `6dbbcf5`; 120 worker ms a quote |
| The same | 32,000 | 26,600 | That routing removed; 95 ms. The documented reference |
| The same | 36,000 | 27,600 | Invalid: one driver began 10 s late, and the script stopped three nodes under it |
| 400 sellers, 8 cores | 32,000 | 21,500; 21,700 | |
| 4,000 sellers, 16 nodes | 30,000 | 18,100 | |
| The same | 22,500 | 19,000 | Documented |
| 8 nodes | 24,000 | 18,600 | |
| 4 nodes | 23,000 | 16,900 | The drivers began up to 3 s apart, which flatters it by up to 5% |

The invalid run suggests that a warmer reference is a few percent higher, and the ratios that much lower.
The cluster's time ran out before the runs with two nodes and one. Two nodes had taken 1,962 and 2,038
sellers, and had served the first search of all 1,200 tasks with no failed check.

**Wrong guess: a quote's cost grows with the market.** One process replayed the load's requests for six
tasks, on a busy machine, one run each. CPU milliseconds a quote:

| A task's requests | 400 sellers | Of which for single sellers | 4,000 sellers | Of which for single sellers |
| --- | ---: | ---: | ---: | ---: |
| Its first search | 385 | 270 | 508 | 311 |
| 1 to 10 | 118 | 59 | 116 | 53 |
| 31 to 60 | 85 | 25 | 83 | 38 |

"For single sellers" is their votes, experts and screening estimates, which are cached for each task. The
distances to all 4,000 sellers took 18 ms in the first search and 0.2 ms a quote afterwards. The cost
follows how often a pair of task and seller repeats, so there was no scan left to remove. Not tried: a
cheaper test of one seller than a whole screening estimate, which would change what is sold; and a larger
result cache than the default 96 MiB a worker.

### At `197a290`

On 40 machines of 8 cores: 3 replicas, and 37 with a node, 108 sellers and a driver each.

**Routing.** A client moves to a task's next node when it has a number of requests outstanding at one.
One run each, in this order, each with new tasks:

| Outstanding requests | Offered 5.1 million: served; p99 | Offered 8.3 million: served | Worker ms a quote |
| ---: | --- | --- | --- |
| 2 | 4,948,000; 3.6 s | 6,013,000 | 146; 146 |
| 6, kept | 5,028,000; 1.9 s | 6,583,000 | 132; 133 |

The first run had two further periods between these: 3.8 million at a p99 of 1.2 s, and 6.4 million,
of which it served 6.0. One driver of the second began 5 s late in its first period.

**The reference decides the ratio.** The same 20,600 a core is 91%, 73% or 64% of three references. An
earlier run on each of the two 400-seller machines, with five periods, gave 21,400 and 18,500 a core at
26,000; the documented ones are the higher runs, whose periods match the cluster's.

**A false alarm.** The first run reported 15 unknown commitments. The evidence log showed 7 sellers that
were reissued twice, one of them popular, and a driver reads the catalogue only after its own reissues, so
it misses the commitment in between. The 15 were not matched one by one. The driver now reissues sellers
in turns, and no later run reported one.

**Wrong guess: the store would limit quotes at 37 nodes.** Its primary was 71 to 75% busy at every load
from 3.8 to 8.3 million, because each node batches whatever waits behind its previous call.

## Reconnection storms

Going from 4 nodes to 2 restarted all sellers at once, and the market never came back: 374 of 4,000 were
connected after 80 s. The accept queue was full at 4,096, and took longer to drain than a seller's 5 s
open timeout, so nearly every handshake was spent on a connection that had been abandoned. With the queue
limited to 128, all 4,000 were back 88 s after a restart of both nodes.

One node then reached 3,380 sellers in two minutes. Restarted with 2 s heartbeats, it did worse: the
sellers' greetings exhausted the store's connection pool, and connections kept being dropped.

On one overloaded machine (load average 35 to 200), 4,000 scripted sellers dialled one node at once. One
run each; the figure is the number connected after 90 s.

| Variant | Connected |
| --- | ---: |
| Unchanged | 37 |
| Accept queue of 128 | 0 |
| That, and at most 32 greetings at a time (kept) | 1,207, still rising |
| Both, and up to 20 s of backoff after a timeout (not kept) | 275, at the highest load average |

Three quarters of the node's time went to TLS handshakes. [seller-gateway.md](seller-gateway.md#mass-reconnection)
has the cause and the fix.

## Release 0.1.0, on its lighter workload

| Market | Speed | First period: p50, p99 | Served an hour, saturated | Cores of the nodes' machines | Busy cores elsewhere |
| --- | ---: | ---: | ---: | ---: | ---: |
| 4,000 sellers, 16 nodes | 3,651 | 0.27, 2.0 s | 2,433,000 | 128 | 5.0 |
| 8 nodes | 3,390 | 0.34, 2.2 s | 1,190,000 | 64 | 15.3 |
| 4 nodes | 3,344 | 0.63, 2.0 s | 540,000 | 32 | 13.5 |
| **Reference:** 400 sellers, 60 buyers, everything on one machine | 3,010 | 0.21, 1.2 s | 173,000 | 8 | |
| **Reference:** the same on four machines | 3,436 | 0.28, 1.5 s | 850,000 | 32 | |

No check failed. The 16-node and one-machine rows are the better of two runs, and the others are single
runs; all are [above](#the-cluster-runs). No machine with more than 8
cores was available. The 32-core reference is the stricter one, since 8 cores spread the replicas and idle
sellers over fewer quotes. Figures in brackets allow for processor speed.

| Nodes | Cores counted | Quotes an hour a core | Against one machine | Against 32 cores |
| ---: | --- | ---: | ---: | ---: |
| 16 | **All 140** | 17,400 | 80% (66%) | **65% (62%)** |
| 16 | The nodes' machines | 19,000 | 88% (72%) | 72% (67%) |
| 8 | The nodes' machines | 18,600 | 86% (76%) | 70% (71%) |
| 8 | Those, and the busy cores elsewhere | 15,000 | 69% (61%) | 56% (57%) |
| 4 | The nodes' machines | 16,900 | 78% (70%) | 64% (65%) |
| 4 | Those, and the busy cores elsewhere | 11,900 | 55% (49%) | 45% (46%) |

## Distant sellers

24 sellers of 20,000 rows on one machine, two exchange nodes with 4 workers each, and the buyers beside
the nodes. The network delays and drops packets between the sellers and everything else, with an MTU of
1,500 and BBR congestion control. Commit `edf9372`, one run each of 60 s, at 25,000 quotes and 1,800
purchases an hour.

| Link | Start-up, enrollment and all 48 pilots | 428 quotes: p50, p99 | Payments with audits: p50, p99 |
| --- | ---: | ---: | ---: |
| 2 ms | 34 s | 0.14, 0.40 s | 0.89, 1.2 s (23, all settled) |
| 80 ms, 1% loss each way | 49 s | 0.14, 0.34 s | 1.0, 1.6 s (24, all settled) |

The sellers' sockets reported a 95 ms round trip and 1.0% of bytes retransmitted. No quote was missed.

## Clone detection

Two tables are copies if their class means agree better than independent samples would, up to a shift
and a scale. Where the means have too few entries to be significant, the covariances decide.
`python -m benchmarks.cheating.clones` copies 20 tables of 20,000 rows in each family. Jitter is in
within-class deviations. The honest pairs include second samples of the same site.

| Family | Exact | Jitter 0.5 | The same, shifted | Jitter 1.0, shifted | False among 87,990 honest pairs |
| --- | ---: | ---: | ---: | ---: | ---: |
| `dermatology` | 20 | 20 | 20 | 20 | 0 |
| `histogram` | 20 | 20 | 20 | 20 | 0 |
| `spherical` | 20 | 20 | 20 | 18 | 0 |
| `teacher` (2 classes, 32 features) | 20 | 20 | 19 | 0 | 0 |

Privacy noise hides most jittered copies of 3,000 rows.

## At `3545dab`: a collapse at 71%

Every period of load, in order. The reference has 32 cores and 400 sellers, and the large market 320 and 4,000. "Served"
counts only the quotes that arrived within the period, which ends with a burst.

| Market | Seconds | Offered, millions an hour | Served | p99, s |
| --- | ---: | --- | --- | --- |
| Reference | 30 | 0.58; 0.76; 0.91; 1.41 | 0.56; 0.73; 0.87; 1.08 | 0.58; 0.84; 0.96; 17 |
| Reference | 60 | 0.98; 1.12; 1.20; 1.10 | 0.95; 1.07; 1.15; 1.06 | 1.98; 4.5; 7.8; 3.2 |
| Reference | 300; 60; 60 | 1.00; 1.00; 1.05 | 0.99; 0.98; 1.03 | 1.36; 1.52; 2.28 |
| Large | 30 | 6.48; 8.01; 9.49 | 6.20; 7.47; 7.25 | 1.35; 3.0; 10.6 |
| Large | 300 | 6.98 | **3.15** | **119** |

An earlier five-minute run at that rate was aborted because its drivers started late; its logs show the same first symptoms.
The later runs are in `docs/measurements/scaling.md`.

**Short runs misled us.** From 30 s periods we chose 7.0 million as sustainable. On one node that we inspected, task preparations
rose from 0.6 to 3 a second within 40 s, so clients were moving tasks to cold nodes. After 110 s its reads of task requests began
to time out. Its event loop was then 94% busy and its workers 25%, while the stores were half idle. It had not recovered 20 s after a pause of 12 s.

The cause was not isolated. The SDK repeats a call at another node, outside its hedge budget, when a probe is slow. That node's
event loop must then read the task's 1 MB request, which slows its own probes. Slow probes also open new connections, from 600
clients. With four nodes, every task is soon warm everywhere; with 37 it is not. Not tried: a limit on a node's concurrent restorations,
a budget for these repeats, and keeping a task within its first two nodes unless they have failed.

**Enrollment congested the primary.** 37 nodes with 16 pilots each saturated it. A pilot gives up its slot after 30 s whatever the
cause, so we suspect that concurrency then grew. With `max_concurrent_pilots = 3`, about 25 pilots a second ended on 2.8 of its cores. Restarting
all nodes for that left 0 to 250 sellers on each, because sellers stay with the first node that starts.

**Three further misses**, each one run and not investigated:

- After all sellers restarted, the event loops averaged 83% and 3,686 quotes found all of their sellers offline. With 1,000
  sellers on four nodes, at `bab5638`, they had been quotable in 9 s.
- Just after 21 of 37 nodes stopped, 40 quotes sold a frozen seller and 33 were wrongly complete. Probably more than four
  neighbors on the ring had stopped, which takes a further timeout to notice.
- In the five minutes at 5.5 million, one quote was refused with the reason `offline` although it named a seller that the
  benchmark had not frozen, and three named only a seller that was reissuing.

Rankings of all 4,000 sellers took 18 s at the median, and a quarter of the workers' time.
