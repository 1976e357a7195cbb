# The cost of new training rows

## Problem

In the wide workload a buyer uploads new training rows after every 40 quotes, and preparing them was by far the largest cost.
The aim was a mean of 2 core-seconds, and a longest path of 1.5 s at 20,000 rows. **Both were missed.**

`python -m benchmarks.load.new_tasks`, in CPU seconds on a shared Xeon with AVX-512. The old jobs ran once, and the new twice.
Uploads, decoding and cache files are not included.

| 768 features: total; longest path | Before | After |
| --- | --- | --- |
| Logistic, 3,145 rows | 6.0; 2.3 | 0.7; 0.5 |
| Logistic, 19,530 rows | 53; 19 | 2.4-2.6; 1.5-1.6 |
| MLP, 3,145 rows | 17; 3.0 | 4.5; 1.3 |
| MLP, 19,530 rows | 43; 14 | 6.4; 1.8 |
| Mean at the workload's rates | 19.3 | 3.0-3.1 |

## Each change

| Change | Its own gain |
| --- | --- |
| Whole AVX-512 registers. LLVM prefers 256 bits on Intel | An MLP seed from 2.5 to 1.5 s. A replayed quote from 75, 74, 77 to 67, 62, 62 ms, side by side |
| Kronecker preconditioner, warm starts, and a tolerance for each parameter | The 12 fits of two searches and the validation check, at 7,000 rows: 1,198 passes to 102 |
| A narrower test for following scikit-learn's path | A baseline at 7,000 rows no longer takes 362 further passes; at 19,500, 497 |
| The MLP's penalty is searched in 128 dimensions, and class weights are bias shifts | 3.7 to 0.9 s, of which the wider registers explain about 1.4 |
| No untuned fit with the reference set | One of an MLP task's four full trainings. It served only `reference_gain`, which now compares tuned models |
| Rows are standardized once, and a table's fits share a job | 2 eigendecompositions of 0.1 s instead of up to 6; 1 standardization instead of 5 to 9 |
| Panel products accumulate in registers | 403 to 372 microseconds; 775 to 721 with AVX2 |
| Importance sampling of the backward pass, from 512 features | A seed from 1.21 to 1.07 s, and from 1.30 to 1.12, six times alternately |

## Quality

Designs were chosen on 19 tasks: CIFAR-10, Fashion-MNIST, GTSRB, five synthetic families and three buyers of the load's market. The table has 58 other
unsealed tasks, mostly from other sources. 34 of them were also scored on an earlier version, after which plateau crossing was removed (below).
Figures are the mean change in points, with the standard error of the last.

| Task | Best free model: validation | Test | Ensemble: validation | Test | Baseline's error against scikit-learn: before; after |
| --- | ---: | ---: | ---: | --- | --- |
| Logistic, accuracy | -0.01 | 0.03 | -0.02 | 0.03 ± 0.02 | 0.07; 0.07 |
| Balanced accuracy | 0.00 | 0.00 | -0.01 | -0.02 ± 0.05 | 0.08; 0.08 |
| AUROC | 0.00 | 0.00 | 0.00 | 0.00 ± 0.00 | 0.01; 0.01 |
| Sensitivity | 0.00 | -0.04 | -0.10 | 0.12 ± 0.07 | |
| MLP, accuracy | 0.12 | 0.08 | 0.09 | -0.05 ± 0.05 | 0.22; 0.19 |
| Balanced accuracy | 0.41 | 0.34 | 0.11 | -0.03 ± 0.13 | 0.33; 0.34 |
| AUROC | -0.01 | 0.01 | 0.01 | 0.03 ± 0.03 | 0.14; 0.15 |
| Sensitivity | -0.07 | **-0.39** (± 0.21) | -0.12 | -0.15 ± 0.16 | |

No validation check changed its verdict. Networks are a cache that every upgrade discards, so an open purchase is delivered from
retrained free models. On 60 mixes of the load's market, old against new free models moved the priced gain by 0.01 points on average,
by 0.05 in magnitude, and by 0.8 at most, where an offer disappeared. The usual refund covers such a shortfall.

The MLP searches on the 19 tasks, with shifted biases and without the untuned fit:

| Search | Seconds | Best model's test score: accuracy | Balanced | AUROC |
| --- | ---: | ---: | ---: | ---: |
| All at full width | 0.83 | 0.00 | 0.58 | -0.03 |
| Only a penalty of 30 | 0.22 | -0.11 | 0.13 | -0.38 |
| 64 dimensions | 0.17 | -0.07 | -0.05 | -0.32 |
| 128 dimensions | 0.28 | -0.07 | 0.47 | -0.18 |
| Those, and 200 more steps at full width | 0.38 | -0.06 | 0.63 | -0.15 |
| Those, and a new fit at full width | 0.48 | 0.02 | 0.77 | -0.03 |
| That, with a long last fit on narrow tables (kept) | 0.52 | 0.11 | 0.81 | -0.01 |

## What failed

- **One logistic solver.** On separable rows with a weak penalty, the minimum and scikit-learn disagree on up to 13% of the predictions,
  and by 1.3 points. In the cases that the narrower test adds, they disagreed on at most 1%. From 0.25 nats a parameter, accuracy differed by at most 0.33.
- **Skipping the forward pass of rows whose last error was small** saved 28% of a seed, and passed on 15 tuning tasks and 23 others.
  On 18 more, the error rose from 0.31 to 0.42, and one class-weighted task lost 1.7 points. Probably a stale error gives a row a large weight just
  when it has become hard. The kept sampling uses current errors: on those 41 tasks, 0.26 against 0.27.
- **ReLU sparsity and dead units.** Half of the activations stay positive, and no unit died on any of five tasks.
- **The BLAS for the first layer** is within 5% of the kernel with AVX-512, and 12% with AVX2. Tiles of 4 by 8 gain 11% with AVX2, and lose 30% with AVX-512.
- **Tiles of 4 by 4 for the logistic pass** gained nothing.
- **Crossing plateaus towards stronger penalties** did not raise the mean score. It chose nearly constant models, over which a harmful seller seemed to add gain.
- **Class-weighted MLP fits for sensitivity** raised its validation score by 0.2, and lowered its test score by 0.1.

## What remains

| At 7,000 rows, 150 GFLOP/s and 28 GB/s | Bound, s | Measured |
| --- | ---: | ---: |
| Three MLP seeds | 2.4 | 3.3 |
| Two MLP searches | 0.5 | 0.9 |
| A logistic task's 141 passes | 0.18 | 0.40 |
| Two factorizations | 0.08 | 0.18 |
| Standardization and the summary, of which the spectrum is 0.08 | 0.05 | 0.25 |

Even at these bounds the mean would be about 1.7 s. **One seed instead of three would give about 1.95 s now.** It raises the baseline's mean error from
0.26 to 0.39 points of accuracy, and the estimator reads all seeds, so it was not adopted.

With code for AVX2 on the same busy Xeon, one run took 1.3 s for the logistic task and 10.5 s for the MLP. No AMD processor was measured.

| Large tasks, one run: seconds; private MB | 200,000 by 2,048 | 50,000 by 6,144 |
| --- | --- | --- |
| Standardization, with the shared rows | 5.4; 1,805 | 3.8; 1,438 |
| A job with both searches | 43; 205 | 40; 836, before a copy of 403 was removed |
| The MLP baseline | 16; 53 | 13; 32 |
| The logistic baseline, before the rule for tables at the time limit | 15; 205 | 153; 836 |

The load's family at 50,000 by 6,144 followed scikit-learn's path for over 180 s. With that rule it takes 206 passes and 55 s.
Only that path has a time limit, so dozens of classes at this size can still exceed a job's 600 s.

## A second attempt at 2 core-seconds

With code for AVX2 on the Xeon, `benchmarks.load.new_tasks` gave a mean of 5.6 s for three buyers. The three MLP seeds were 6.7 of an MLP task's 9.5 s.
The rest is diffuse: 146 logistic passes take 0.66 s, and no other step over 0.3. **The aim was missed again.**

**Kept.** The panel product finishes one row's sum before it starts the next. Results are identical bit for bit.

| | AVX2: before; after | AVX-512 |
| --- | --- | --- |
| The product alone, billions of multiply-adds a second. The BLAS gives 35 with AVX2 | 30; 39 | 67; 71 |
| A seed at 8,266 by 768, s. Two rounds of three, alternately | 2.09; 1.85 and 2.32; 2.04 | 1.22; 1.16 and 1.05; 1.06 |

Whole tasks, side by side on the busy machine, gained less: a mean of 5.38 s became 5.33, and 5.73 became 5.46.
No AMD processor was measured. Both forms have as many loads, and Zen 3 has one load port fewer, so it may gain less.

**Cheaper seeds** are the only large saving. These are the final stage's errors for accuracy with unchanged constants, on unsealed markets of 384 to 1,024 features.
Pairs are 17 real / 13 synthetic markets in the first three rows, and 17 / 28 in the others.

| Baseline | Cost | Gain's MAE | Baseline's error against scikit-learn |
| --- | ---: | --- | --- |
| Three seeds (kept) | 1 | 1.52 / 2.35 | 0.21 / 0.35 |
| Two | 0.67 | 1.52 / 2.45 | 0.21 / 0.36 |
| One | 0.33 | 1.57 / 2.93 | 0.34 / 0.46 |
| Three seeds (kept) | 1 | 1.52 / 2.27 | 0.21 / 0.36 |
| One, and two of 750 steps | 0.67 | 1.52 / 2.22 | 0.23 / 0.50 |
| Three of 750 steps | 0.5 | 1.52 / 2.19 | 0.28 / 0.63 |

Wrong guess: that more seeds only reduce noise. The estimator reads their ensemble, which is usually 1 to 2 points better than one network, so one seed lowered the predicted gain and the
price cap by a point on the synthetic markets. Shorter training keeps the gain's error, but the baseline that a quote shows is then that of another procedure, so it was not adopted.

| Also failed | Why |
| --- | --- |
| Three cool-downs from one trajectory, for the cost of one seed | Their ensemble was up to 3.2 points worse on 16 tasks |
| A third of the steps at twice the learning rate | Accuracy moved by up to 1.6 points |
| 16-bit integer products, which AVX2 could do at twice the rate | LLVM 22 emits `vpmulld` instead of `vpmaddwd` for all seven tiles that were tried: 12 to 18 billion a second against 27 |
| Warm starts from a buyer's previous task | Not tried. A task's quotes would depend on its history, and so on the node |

**Found on the way.** A process that has just compiled the MLP's kernel rounds differently from one that loads it from Numba's cache, so their networks differ as two seeds do.
A node imports the kernels before it starts its workers, which therefore always load them, unless the cache is unusable.

**Strong penalties with equal class masses.** scikit-learn meets its tolerance after one or two iterations, before it has fitted the biases, so the baseline now follows its path there.
With float32 losses, 6 of 320 fits still disagreed on 5 to 8% of their predictions. With the loss integrated from the gradients, the largest disagreement was 0.6%.

**Many classes.** A pass over 50,000 by 6,144 with 48 classes took 1.2 s, and one table's search and baseline 97 passes. At the limits, a pass would take about 7 s on AVX2,
so a large task's jobs now get two hours. The BLAS would be 1.5 to 1.9 times as fast from 50 classes at that width, and no faster at 768, so it was not added.
