# Profiles that fit in the default cache

## Problem

[On 320 cores](wide-scale.md), a node held 1,600 of 4,000 profiles, and fetching the others saturated its main process. Even with all of them on disk,
valuations took 510 core-ms a quote against 260 in a market of 400.

`benchmarks.load.market_size` now also runs the wide workload, and reproduces the misses on four cores. Every figure here is from one run on a busy Zen 5.
The three nodes have two workers each, and a quarter of the market and of the old default cache: 1,000 sellers and 512 MiB. They were offered 25,000 quotes an hour for 60 s.

| | Before | Smaller profiles and less verification |
| --- | ---: | ---: |
| One node's fetches; all nodes' quotes | 1,523; 451 | 0; 425 |
| Core-ms a quote: main processes; workers | 139; 273 | 66; 219 |
| Quote p50; p99, s | 0.36; 2.5 | 0.12; 0.63 |
| Median search: logistic; MLP, s | 0.68; 0.84 | 0.06; 0.09 |

The main processes' time includes the heartbeats of 333 sellers each, at only 7 quotes a second.

## A profile's bytes

| KB at 768 features and 8 classes | Before | After | How |
| --- | ---: | ---: | --- |
| The synthetic table's rows | 524 | 70 | Drawn on demand from 8-bit Cholesky factors |
| Its second moment; the site density | 67; 69 | 17; 20 | 16-bit triangles |
| The embedding | 268 | 73 | 8-bit roots |
| The teachers | 152 | 78 | Only the index reads their residual weights |
| Pilots, the table's masses and labels, and the rest | 254 | 254 | Unchanged |
| All | 1,334 | 512 | |

**Wrong guess, in [the last design](market-index.md#what-is-left): bytes that estimates read cannot be removed.** The table is a function of the covariances.
Drawing it takes 1.1 to 1.3 ms, over half of that in the product, so the workers share recent tables in a ring buffer. With 400 sellers, this change and the next together
moved the CPU time of a quote's valuations by 3%, which is within the noise of one pair of runs.

The compact arrays are the profile itself, and not a form for files. A calibration therefore sees the numbers that a node sees.

| Paired change on 12 tasks, in points | Count | Predicted gain: mean; mean absolute; largest | Priced gain: the same | Equal price |
| --- | ---: | --- | --- | ---: |
| Logistic mixes | 178 | 0.004; 0.023; 0.2 | 0.002; 0.002; 0.1 | 99% |
| MLP mixes | 186 | -0.004; 0.039; 0.3 | 0; 0; 0 | 100% |
| Logistic searches | 68 | -0.003; 0.065; 0.4 | -0.046; 0.046; 0.5 | 87% |
| MLP searches | 60 | -0.030; 0.060; 0.3 | 0.007; 0.020; 0.2 | 90% |

A fifth of the searches chose other sellers. Another processor's rounding moves a predicted gain by 0.016 on average.

Rejected on paper: storing one row of each antithetic pair leaves 0.6 to 0.7 MB. Pilots in 16 bits, derived masses and an MLP teacher that shares its pilot's hidden layer would reach
about 0.3 MB, and so nearly the goal of 1.5 GB a node. Delivered models would then start from other weights than the seller released.

## Verification

A worker checked every mapped file before and after each job. After any page fault from the disk, it computed the CRC of all of them, which can itself read the disk.
We suspect that this caused much of the 510 ms, because those machines wrote uploads all the time, but did not confirm it there. A job now checks only the profiles and blocks
that it looks up, with XXH3. A search of a known task looks up no block.

| CPU ms a job, with 512 profiles of 1.3 MB, 32 blocks and 4 tasks mapped | Before | After, using 10 profiles |
| --- | ---: | ---: |
| Without a fault | 2.7 | 0.12 |
| With a fault, which was simulated | 253 to 296 | 5.6 to 7.3 |

## Work on all sellers

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Round a ranking's approximate entries as arrays | The event loop is blocked for 2.6 ms instead of 50, at 4,000 sellers. The entries were equal | Yes |
| Skip the classes that a seller lacks in the shortlist's product | 17% of that product in the wide market | Yes |
| Score a market of over 1,600 sellers on 512 rows instead of 1,024 | 0.50 core-seconds a task instead of 0.88 | No |
| A product in 16-bit integers, compiled with Numba | 3.2 ms instead of 4.0 for 32 sellers, with AVX-512 | No |

**Wrong guess: half the rows are free.** Among 400 sellers the leaders lost 0.11 points with 1,024 or 512 rows, 0.15 with 256 and 0.19 with 128. Among 4,000, which repeat
those 400 with new noise, the same 12 tasks' leaders gained 0.05 points less with 512, and two tasks' about 0.3 less. That is too much for about 4% of a quote's CPU time.

## What is left

A quote's valuations still cost more in a large market. One worker's jobs for 12 tasks of 41 quotes, without misses:

| Core-ms a quote | 400 sellers | 4,000 sellers |
| --- | ---: | ---: |
| Scoring all sellers for a new task | 3 | 22 |
| Screening its shortlist, and the first search | 21 | 34 |
| A named mix; a later search | 101; 33 | 127; 69 |
| All, without preparing the task | 108 | 171 |

- Mixes of a large market repeat fewer sellers, so more pairs of a task and a seller are new. A search spends about 10 ms on lists of all sellers, in a dozen places.
- Untried: scoring all sellers on 256 rows, and only the best tenth on 1,024.
- Transfers stay in the main process, and a search is still repeated after a miss. Both matter again once a market exceeds the cache.
- A seller whose sketches read only a part of its table has two profiles in its file, so twice the size.
- The embedded store rewrites a whole feed for each seller's first heartbeat. With 4,000 sellers on one node, that delayed the benchmark by minutes.
