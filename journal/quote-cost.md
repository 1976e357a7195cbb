# The cost of a wide quote, a simulation and a delivery

## Problem

At 768 features, valuations were the largest cost of a node, and large mixes set the p99. The aims were a mean of 30 ms with a p99 of 300,
25 ms at 64 features, and 7 s for a simulated quote. **All were missed.**

Times are CPU times on a shared Xeon, where equal code varies by 10%. "AVX2" sets `OPENBLAS_CORETYPE=Haswell`, `NUMBA_CPU_NAME=znver3` and
`NUMBA_CPU_FEATURES`; a large product then reaches 82 GFLOP/s instead of 156. The requests are those of `benchmarks.load.replay`, on stored tasks:
12 tasks, with 400 wide sellers or 120 narrow ones. The wide evidence was from earlier pilots.

## Result

Three seeds, side by side. The last three changes below came after these runs, and so did the [faster panel product](task-cost.md).

| Ms | Before | After | AVX2: before | After |
| --- | --- | --- | --- | --- |
| A wide quote | 117, 98, 107 | 78, 70, 71 | 142, 136, 128 | 100, 93, 89 |
| Its p99 | 597, 454, 482 | 344, 313, 307 | 655, 656, 644 | 435, 415, 405 |
| A wide ranking | 896, 847, 921 | 619, 603, 636 | 1,132, 1,180, 1,133 | 807, 824, 798 |
| Its first search | 271, 250, 269 | 194, 189, 201 | 312, 326, 308 | 224, 228, 230 |
| A quote at 64 features | 33, 33, 32 | 29, 30, 29 | 36, 40 | 34, 37 |

## What a quote computes

A mean wide quote meets 3 new sellers and makes 6.4 estimates: 3 solo tests, 1.9 steps along the buyer's share, and 1.5 for the named and the sold mix.
It fits 5.3 logistic surrogates, 0.6 MLP surrogates and 5.5 stacks. That is still 1.9 GFLOP: 12 ms at this machine's peak, and 23 with AVX2.
Those kernels take about 28 and 40 ms. The other 40 are passes over 100 KB arrays and the interpreter, where no function exceeds 1.3 ms.

So 30 ms needs fewer estimates. Each one decides something that a buyer sees: who is sold, the weights, the cap, or a stated gain.

## Each change

| Change | Its own gain, at 768 features |
| --- | --- |
| A corrected sample of 2,048 of the buyer's rows | A fit from 4.9 to 2.4 ms; 14 ms a quote |
| Compiled site adaptation, whose test uses the approximate AUROC | 1.22 to 0.38 ms an estimate; 5.5 a quote |
| One evaluation of the pilots for the teacher and the fusion | 11.8 to 7.6 ms a quote |
| The spread of the validation rows' norms, once for a task | 2.4 ms a quote |
| Compiled purity, transport and insertion of real rows; sellers' measurements stay in the worker | 2.6 ms a quote, and 2.1 at 64 features |
| Unsigned indices for a layer's sums, and groups of 16 outputs | An MLP on 3,000 rows from 1.15 to 0.87 ms; the residuals from 1.44 to 1.30 |
| Copying rows without masked stores | Not timed again with AVX2, where it took 2.5 ms a quote; 0.9 with AVX-512 |
| A search without an offer stops after 48 runners-up | With every offer suppressed, from 10.5 s (with a smaller cache) to 1.1. Pricing all sellers, but only alone, took 5.1 |
| A seller's quadratic classifier is stored with its profile | 29 to 1.6 ms for each new seller of an MLP task whose pilot is missing or weak |
| Idle workers evaluate the sellers of a mix of 12 or more | A new mix of 24 from 420-520 to 260-340 ms of wall time, with four jobs; 4 to 12 ms more if all are cached |
| A ring buffer for each task's retained results, and estimates of half the size | See below |

**The replay did not show the quadratic classifier**, because all its pilots were strong. A real cluster of 24 sellers with 12,000 to 16,000 rows took
850 to 1,250 ms for a mix that the replay predicted at 400. Check a replay against a node's own times.

### Evictions

The replay runs one task at a time, so it evicts nothing. A task wrote 11 MB to the buffer of small entries, which had an eighth of the memory. So those
were evicted before the large ones, and a search of a seldom used task repeated all screenings. The results that most requests read now have their own buffer.
An entry is also renewed after half of its lifetime instead of two thirds, and an estimate's rows are float32. The three changes were timed together.

These are 800 quotes on 15 interleaved Zipf tasks, with 640 MB of shared memory, three local caches and two seeds. That is an eighth of the wide workload.

| Ms | A quote | Its p99 | A search |
| --- | --- | --- | --- |
| Before | 104, 101 | 710, 647 | 106, 88 |
| After | 79, 86 | 365, 385 | 22, 24 |

A quote now repeats 0.1 estimates, 0.5 sellers' predictions and 0.7 stacks. Three other divisions of the memory were no better.

### The buyer's sample

The loss on real labels is a linear term plus the loss on any linear model's soft labels. The table compares the surrogate's score with that on
all rows, as mean / root mean square in points. It has 192 single wide sellers, and 153 requests of unsealed markets with large buyers.

| Rows | Wide | Corpus | Ms a fit |
| --- | --- | --- | --- |
| All | 0 | 0 | 4.5 |
| 512 | -0.39 / 0.55 | -0.29 / 0.62 | 1.8 |
| 1,024 | -0.18 / 0.38 | -0.07 / 0.29 | 2.0 |
| **2,048** | -0.10 / 0.27 | -0.03 / 0.13 | 2.2 |

On all 352 corpus requests, the error went from 1.376 to 1.385 for logistic quotes, and from 2.749 to 2.748 for MLP screening. The size was chosen on them.
The sampling rates' temperature and exponents changed little. A task with class weights keeps all rows.

Over 492 replayed wide quotes, the predicted gain moved by -0.04 (0.13 in magnitude), the priced gain by 0.004, and the sum of the prices by -0.2%.
Single offers near a threshold appear or vanish. Searches lost 0.05 of offered gain, and won 0.12 of deliverable gain. On 12 other tasks,
`benchmarks.load.shortlist` gave regrets of 0.23 and 0.38 for those two, against 0.17 and 0.25 before.

### Searches without an offer

Such a search priced every seller, and nested mixes of each page of 96. None of 24 wide tasks lacked an offer, so the best offer stands for a threshold:
the smaller of a seller's margin and screening gain. These are 24 tasks, each with three offsets between the two.

| Priced | Cases of 72 that miss the best seller | Largest miss, points |
| --- | ---: | ---: |
| The leaders | 15 | 0.51 |
| 40 more by the fused score; by the approximate gain | 5; 3 | 0.25; 0.31 |
| 24; 40 more by the sum of both ranks (48 kept) | 6; 0 | 0.31; 0 |

## Simulations

| `run_trainings` at 768 features and 24 classes, s: logistic / MLP | 1 seller | 4 | 36 |
| --- | --- | --- | --- |
| Before | 4.9-5.4 / 6.6-6.7 | 8.0 / 10.4-10.8 | 13.6-13.7 / 16.6-16.7 |
| After | 4.6-4.8 / 6.1-7.1 | 6.2-6.4 / 9.1-10.0 | 8.6-10.1 / 11.7-12.5 |
| After, with AVX2 | 6.0-6.3 / 12.2-13.3 | 8.5-8.6 / 17.2-18.5 | 10.8-11.2 / 19.9-21.7 |

For six sellers, compiled partitions of the public rows saved 0.8 s, in-place conditioning 0.6, a triangular draw 0.2, and batched variance
components 0.2. A quote's second simulation reuses 0.7 s of the first. On 54 requests with two seeds each, scores moved by -0.05 and 0.00 points for
the two models, with standard errors of 0.06 and 0.09. Two seeds differ by 0.6 to 0.7.

The three MLP trainings are 570 GFLOP, or 7 s at the AVX2 peak, and about half of the quotes simulate twice. So a mean of 7 s needs fewer rows or
trainings, and therefore a new calibration.

**A bug on the way.** The sum of a centered gradient is a rounding error, and the conditioning treated it as an effect with its own variance. The earlier code
happened to shrink it in all 15 tables tried; the batched form moved rows by hundreds of deviations in 5. Such an effect now gets no variance.

## Deliveries

Five of 12 wide MLP deliveries needed a second student, which rebuilt the training set and started again. The set is now built once, and a student of the same width is continued.

| Student, on 12 tasks | Accepted | Expected loss on new rows, points | Seconds |
| --- | ---: | ---: | ---: |
| The first, with the training set (4.2 to 5.3 s before) | 8 | 0.74 | 4.0 |
| A new one that oversamples the validation rows (before, without the set's 2 s) | 10 | 0.87 | 2.6 |
| **The first, continued for 750 steps at half the rate** | 12 | 0.73 | 0.8 |
| The same at a fifth of the rate; for 400 steps | 11; 11 | 0.70; 0.71 | 0.8; 0.5 |

The first student's products alone take 3.7 s at the AVX2 peak.

## What failed

| Attempt | Result |
| --- | --- |
| A surrogate's tolerance of 2e-4; 4e-4 | 4.9; 4.0 gradients for 5.7, but a solver's error of 0.18; 0.22 points for 0.15 |
| Initial weights by the sources' second moments; from the buyer's own optimum | 5.6; 6.1 gradients |
| The BLAS for a pilot's hidden layer; tiles of 4 by 8, 8 by 8 or 4 by 16 | No faster than 4 by 4. Tiles of 8 by 4 gain up to 17%, but pad the classes |
| Panel products with hoisted factors, in three tile shapes | Up to 7% faster with AVX2, and 15% slower with AVX-512 |
| Sampling the backward pass of a simulation; of a student | 7% faster with an error of 2.03 for 1.97; 0.1 points less gain |

Not built, each estimated at about 2% of a quote: evaluating the error model only where a cap or an interval is read, sharing classifiers between a mix's
two stages, and one kernel for a coalition's score. A second round of jobs could train the named and the sold mix's surrogates side by side.
