# The cost of a narrow quote in a busy cluster

## Problem

At 64 features, `value_request` took 81 to 89 core-ms on [32 Zen 3 vCPUs](single-machine-runs.md), and `benchmarks.load.replay` about 30. A million quotes an hour with bursts
need about 85 for all processes together.

## Why the replay was lower

Figures are from a shared Zen 5 with [code for AVX2](register-tiles.md). The replay's 30 ms were for AVX-512 and 120 sellers, one task at a time, and omitted each task's first search.
A variant with 400 sellers, 12 interleaved tasks of 83 quotes, 512 MB of shared cache, and a new valuator for every second quote took 58 ms.

| Cause | Measured |
| --- | --- |
| A task's first search | 6 to 8 ms a quote |
| Results that were evicted and computed again | About 2 ms |
| The interpreter and NumPy | 49% of a small real cluster's worker time under `perf`, against 33% in compiled kernels. Small functions took 1.2 to 4 times as long as in an immediate repetition |
| Kernels at half of the BLAS's rate | See [register tiles](register-tiles.md) |
| The other tenants of a core and its caches | Equal code varied by 30% and more with the machine's load |
| The kernel of the operating system, including page faults | 5% of the cluster's worker time |

The remaining factor to the Zen 3 was not measured. Its vCPUs probably share cores, since a quote's cost there rises with the load.

## Each change

CPU ms a quote in that variant, including first searches and the wide tasks' rankings. The four commits ran side by side on rotating cores, with seeds 11 to 13, on
1,000 narrow and 480 wide quotes. The work was profiled on seeds 1 to 3. A single run varies by more than the smaller gains.

| Each row adds a commit | 64 features | Own gain | 768 features | Own gain |
| --- | --- | ---: | --- | ---: |
| None | 53, 57, 76 | | 120, 121, 142 | |
| Sums in registers, `e18bd1fc` | 50, 55, 60 | 11% | 112, 114, 112 | 12% |
| Fewer passes and NumPy calls, `5537f869` | 49, 47, 64 | 3% | 111, 103, 100 | 7% |
| Intervals and caps only where they are read, and cheaper cache entries, `c324992f` | 45, 43, 52 | 12% | 108, 101, 103 | 1% |

Together that is 25% and 19%. Two later changes, each about 1% of a profile, were not timed. Nor was keeping 16 tasks in a worker instead of 8.

Only rounding differs. On 360 wide solo estimates, no gain, cap or interval moved by over 0.0002 points. At most three of 3,048 narrow answers moved, by 0.1.
Four of 1,476 wide ones did: two by 0.2, and two got an offer with a priced gain of 0.2 and 0.4 where they had none.

## A new task's first search

It costs about ten quotes, so it now queues as a ranking's bulk jobs do: as if it had arrived 2 s later. **This moves delay from other quotes to that search, and saves no work.**
The load benchmark reports it under new tasks. The table is a simulation of the real scheduler, with 26 workers, a million quotes an hour with bursts, and the variant's costs scaled to each
utilization. It has two seeds of 150 s, and omits the time outside workers.

| Utilization | Quotes' p99, s: before | After | First searches' p99: before | After |
| ---: | --- | --- | --- | --- |
| 0.6 | 0.35, 0.30 | 0.24, 0.25 | 1.0, 0.9 | 1.9, 2.0 |
| 0.7 | 0.64, 0.67 | 0.44, 0.49 | 1.4, 1.3 | 2.9, 2.8 |
| 0.8 | 0.97, 0.95 | 0.83, 0.79 | 1.8, 1.7 | 3.5, 3.3 |
| 0.9 | 1.34, 1.43 | 1.10, 1.28 | 2.1, 2.4 | 3.9, 4.0 |

A search after a ranking is not delayed. Nor is that of a task over 10 s old, which has probably moved from a failed node.

## What failed

| Attempt | Result |
| --- | --- |
| Transparent huge pages for `malloc`, also for Python's objects | Within the noise |
| Debian's optimized interpreter instead of a plain build | 4%, which suggests that the interpreter waits for memory |
| Lazy intervals with their inputs in the shared cache | No gain: pickling them cost as much. Only the gain is shared now |
| Running each step for six sellers before the next step | 11% of a solo estimate, or about 2% of a quote. Not kept |

## What remains

A quote's products are 0.6 GFLOP, or 6 ms at the BLAS's rate. The logistic fits are 11% of a quote, the MLP surrogate's training 8%, the evaluation of networks and densities 11%, and stacks 5%.
No other line exceeds 2%. A large further gain needs fewer than its six estimates, and each of those decides who is sold, a weight or a stated gain.
