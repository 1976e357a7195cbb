# The wide workload on many machines

## Questions that one machine cannot answer

One machine has one disk, one network stack and too few cores for 4,000 real sellers. So:

1. What share of 32 cores' throughput per core remains at about 100 cores, and at 320 with 4,000 sellers?
2. Which shared resource fails first once uploads, prepared tasks and profiles cross a network?
3. Do 4,000 real sellers enroll with default settings and no election?
4. Does the cluster serve 85% of its peak under twice the load, and does a lost site fail quotes?

The smaller cluster comes first, so that its defects are fixed before the large one is paid for.

## Method

Virtual machines with 8 Zen 4 vCPUs each, whose hosts took back 5 to 40% of their time, and whose network uses their cores. Each ran a node, about 100 sellers
and its buyers' drivers, with the default SDK. Every figure is from one run. "Served" counts the quotes that arrived within the period. Rates are thousands an hour.
No answer failed a check in runs 1, 3 and 5. Runs 2, 4 and 6 were stopped before all hosts had reported their checks.

## Runs

| Run | Market and code | Seconds | Offered | Served | Quote p50; p99, s | First answer p50; p99 | Busy cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 400 sellers of 20,000 rows, 32 cores, `86869ba6` | 40 | 193 | 190 | 0.25; 1.2 | 5.2; 8.2 | 21 |
| | | 40 | 388; 540; 682 | 298; 332; 318 | p99 25 to 37 | p99 42 to 49 | 30 to 31 |
| 2 | 1,200 sellers, 88 cores, the same code | 40 | 416 | 397 | 0.72; 3.4 | 9.8; 19 | 61 |
| | | 40 | 648 | 489 | 3.2; 29 | 24; 47 | 71 |
| | 4 of 11 machines paused, at 88% load | 60 | 429 | 315 | 4.9; 40 | 25; 58 | 57 |
| 3 | 400 sellers of 10,000 rows, 32 cores, `42072757` | 300 | 171 | 170 | 0.27; 1.4 | 5.6; 11.5 | 23 |
| | | 120 | 260; 402 | 232; 240 | p99 32; 85 | p99 76; 88 | 30; 31 |
| 4 | 4,000 sellers of 10,000 rows, 320 cores, the same code, default cache | 45 | 1,179 | 803 | 7.1; 40 | 33; 48 | 214 |
| | | 60 | 1,752 | 962 | 9.5; 50 | 43; 69 | 214 |
| 5 | The same at `332a966b`, with a cache of 7 GB | 60 | 990 | 958 | 0.59; 7.0 | 10; 26 | 211 |
| | A third of the nodes and a replica paused for 36 s | 60 | 991 | 788 | 5.2; 32 | 25; 51 | 185 |
| | All sellers restarted | 60 | 1,001 | 955 | 1.6; 16 | 17; 38 | 240 |
| | | 60 | 1,579 | 1,358 | 2.2; 28 | 20; 44 | 257 |
| | | 90 | 2,405 | 1,521 | 7.3; 66 | 35; 73 | 276 |
| 6 | The same, at twice the peak | 300 | 2,993 | 1,410 | 19; 147 | 55; 134 | 275 |

Run 6 did not collapse, but it is a poor test. Most disks had 5 to 8 GB free at its start and under 2 at its end, when nodes refuse uploads. Chunks of run 5's superseded tasks
had been deleted by hand just before. 897 quotes ended as `unavailable`. The minute at a low rate that followed was not collected from most hosts; the others still had a p99 of 24 s.

In run 2 a twelfth machine was four times slower than the others, and was removed with its sellers. Runs 1 and 3 used different machines, so their difference says nothing about the code.

## What failed first

**Profile misses.** With the default 2 GiB, a node holds 1,600 of 4,000 profiles. It fetched about five a quote, partly while its cache was still filling, and the cluster
moved 1.9 GB/s. Each node's main process was 80 to 90% busy with TLS, frames, checksums and file writes, so selecting a quote's sellers took 4 s while the workers were a third busy.
A valuation also ran three times on average, because a job is repeated after each miss. Requests that ran one at a time had not shown this.

With room for the whole market, traffic fell to 0.35 GB/s and the saturated rate rose from 962 to 1,521. That takes 5.3 GB a node, against a target of 3. The code also changed between
those runs, but not in these paths. The next design should shrink a profile, which has 1.3 MB, or move transfers out of the main process.

**A quote still costs more in the large market:** 790 core-ms at 990,000 an hour, against 480 on 32 cores. Scoring 4,000 sellers for each new task and screening a longer shortlist take
115 ms of worker time against 37, valuations 510 against 260, and the main processes 79 against 33. The large cluster also lost more time to its hosts, so not all of that is the market's size.

**The store was not the limit.** Its primary used 2.5 cores at every rate, without buyer stores.

## Enrollment and faults

- 4,000 sellers enrolled with default settings and finished 8,000 pilots in 13.5 minutes. No supervisor replaced a primary. MongoDB's own election count was not read.
- After every process was killed and the code changed, so that all profiles were rebuilt, the sellers were quotable in 171 s.
- After only the sellers restarted, under load, they were quotable in 58 s. The target is 30. Each machine imports 108 Python processes beside its load.
- **The lost site missed its target.** Of 16,467 quotes, 30 ended in HTTP 429, 15 were refused for their sellers, and 13 were unfinished. The load was 65% of the peak, which leaves the survivors no spare capacity.
- Settlement took 6 s at the median at that load, against 1 to 1.5 s when idle. The cause is not known. These clusters had no archiver.

## Second series: questions

The first series left the floors missed, and its causes have since been changed on one machine. Only many machines can show:

1. With default settings, what share of 32 cores' throughput per core remains with 4,000 sellers, for five minutes?
2. Does twice that load leave 85% of the peak, and is latency normal 30 s after it ends?
3. What do a lost site, the loss of half of the nodes and a restart of all sellers cost now?

The reference needs 32 cores of the same machines. The large market needs about 320, because 4,000 real sellers do not fit on fewer.

## Second series: runs

Default settings, 10,000 rows a seller, and single runs on Zen 4 machines as before. The large cluster had 38 machines of 8 cores and three replicas of 4. No answer failed a check.

| Market and code | Seconds | Offered | Served | Quote p50; p99, s | First answer p50; p99 | Busy cores; stolen | Failed quotes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400 sellers, 32 cores, `a177165d` | 40 | 199 | 197 | 0.36; 1.8 | 7.9; 18 | 25; 2.6 | 0 |
| | 45 | 410 | 313 | 3.0; 29 | 27; 49 | 29; 2.3 | 143 of 5,130 |
| One of four machines paused for 36 s | 60 | 166 | 160 | 0.61; 11 | 26; 60 | 25; 2.5 | 0 |
| The same market, `3496bedf` | 45 | 133 | 132 | 0.30; 1.1 | 6.3; 11 | 19; 3.5 | 0 |
| | 300 | 310 | 285 | 2.8; 74 | 39; 96 | 30; 1.4 | 1,618 of 25,834 |
| 4,000 sellers, 316 cores, `3496bedf` | 45 | 981 | 965 | 0.41; 2.0 | 7.7; 17 | 173; 26 | 0 |
| 12 of 38 nodes and a replica paused for 36 s | 60 | 1,302 | 1,183 | 2.4; 17 | 23; 47 | 193; 19 | 0 |
| | 300 | 2,397 | 1,848 | 9.8; 111 | 52; 134 | 287; 16 | 35,720 of 199,750 |

Nearly all failures are HTTP 429 or unfinished calls. The last run also had 61 `unavailable` and 22 refusals for a seller whose commitment was changing.

- **The share per core rose from 41% to 66% with default settings**, which is still under 75%. The large cluster was overloaded by 30% and the reference by 9%, which may understate it.
- For each served quote, the elapsed job times of the large market over the reference's are 1.1 for training, 1.4 for valuations, 1.7 for screening and 8 for scoring all sellers.
  The main processes use 1.7 times the CPU. The primary used 2.3 cores.
- Enrollment took 13 minutes at `6ce3edbe`, and MongoDB's logs show only the initial election. After a change of code, all profiles were rebuilt and quotable in 134 s.
- Settlement still took 5 s at the median at half load. The nodes' disks kept 7 GB or more free.
- A further run, with twice the peak, restarted sellers and half of the nodes paused, was lost because its cluster ended before the results were copied.
- Part of it was repeated at `c6c9a3b8` on a new cluster of Zen 3 machines, once. Restarted sellers were quotable in 21 s. For 60 s, 1,614 of 1,692 thousand an hour were served, with a p99 of 4.7 s.
  For 300 s, 1,801 of 2,892 were served, which is about 1.6 times the peak and not twice it. **The cluster did not recover within a minute**: of the quotes sent 30 to 60 s later, 2,027 of 7,237 failed.
  The SDK's falling wait, which sufficed on three nodes, does not suffice here. 625 new tasks were still unfinished, so their backlog is the first suspect. No answer failed a check.

## Many nodes with scripted sellers, in an earlier release

At `3545dab`, 100 exchange processes held 20,000 scripted sellers with 16 features and no random audits, in two runs:

| | 25 nodes (one run) | 100 nodes |
| --- | --- | --- |
| The primary's cores: idle; a change a second | 0.41; 0.52 | 0.83; 1.01 to 1.06 |
| Its MB/s | 0.3; 0.6 | 0.9; 1.0 |
| Longest time until quotable, on 10 nodes a change | 1.2 s | 1.6 s |
