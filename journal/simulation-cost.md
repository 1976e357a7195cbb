# The cost of a simulated quote

Pairs are logistic regression / MLP. MAE is the mean absolute error of the corrected accuracy gain, in points.

## Problem

A simulated quote of the wide workload took [24 core-seconds on a Zen 3](single-machine-runs.md), and 10,000 an hour allow 11.5.
The aim was a quarter of the cost at equal accuracy. **These changes halve it, so the aim is missed.** The MLP's trainings are most of the rest,
and every larger cut of them raised the error. The constants were not refitted, so each change had to keep the distribution of the measurements.

## Each change

These are CPU seconds for a quote, on a busy Zen 5 with AVX2 code in both Numba and the BLAS. The 12 requests are the load's, on 36 sellers of 768 features,
and 6 of them simulate twice. Each version ran three times, side by side, with the same MLP kernel. The rows come from the first run's profile.

| Stage | Before | After | Change |
| --- | ---: | ---: | --- |
| Drawing and conditioning | 4.45 | 1.56 | Sparse rows, one transport for a mix, and one set of components for both simulations |
| Decoding | 0.79 | 0.21 | Rows are drawn as points, whose residuals only need a scale |
| The task's real rows | 0.44 | 0 | A node stores them. The first simulation of a task takes 0.7 to 1.0 s for that |
| Logistic fits | 0.56 | 0.29 | One preconditioner, and a tolerance that follows the sample's own error |
| MLP trainings | 6.74 | 5.91 | Importance sampling of the backward pass |
| | | 3.98 | Then fewer epochs for the partial training, and for a sampled mix |
| **The quote, in each run** | **13.3; 13.6; 13.6** | **6.3; 6.6; 6.6** | With all epochs: 8.1; 9.1; 8.9 |

[Register tiles](register-tiles.md) made the MLP's kernel faster in both columns.

A cluster on four of those cores, with three replicas, got 53 such requests in 110 s. That is 1,700 an hour, and saturates it. These are single runs,
and the first also lacks the register tiles.

| | Answered by 60 s after the period | Median; p99 of those, s | Workers' core-seconds a quote |
| --- | ---: | --- | ---: |
| Before | 26 | 64; 127 | Not comparable, because the costly ones did not finish |
| After | 53 | 27; 51 | 7.1, with new tasks |

The replicas took 0.6 cores during enrollment and about 0.7 here. So most of their 2 core-seconds a quote are a fixed load, and the progress writes and the polling were left.

## Drawing

A row was multiplied by four square matrices: the pooled factor, its own transpose for the sample's covariance, the transport to the mixtures' covariance, and the decoding.
Each group of 12,000 rows also took four eigendecompositions. Now no row meets a square matrix.

- **The pooled part** is a rotation of 16 rows of a pool of 1,024, whose second moment is exactly the pooled covariance. Each pass over the pool keeps it,
  which replaces the exact matching of the sample. Rotating all 1,024 rows by a Kronecker product took 0.18 s for a table, as much as the rest of the draw.
- **The local part** is 8 public rows with random signs, in place of a dense combination of about 300.
- **The offsets' covariance** follows from the components, without a sample. The transport then multiplies only the pool and the public rows.
  Its formula subtracts large terms if rows are far from the origin. In float32 the error reached 0.003, more than the transport's ridge, so such rows use float64.
- **One transport** serves a mix, from two eigendecompositions. The sketches' covariances are still matched by groups.

Above 1,024 features the transported public rows are as wide as the features. At 6,144, one seller's simulation peaked at 1.9 GB instead of 1.7.

## Accuracy

The same requests ran with both versions and different seeds, against the corpus's ground truth. A fifth had no mixtures. The markets are unsealed, so the constants
have seen them, in both versions. These 14 were used for no choice here.

| | Quotes | MAE: before; after | Standard error of the change | Bias | Coverage, % | Width |
| --- | ---: | --- | ---: | --- | --- | --- |
| Real images, logistic | 24 | 0.78; 0.80 | 0.06 | -0.3; -0.3 | 100; 100 | 5.6; 5.6 |
| Real images, MLP | 24 | 1.21; 1.04 | 0.10 | -0.5; -0.3 | 100; 100 | 7.0; 6.9 |
| Synthetic, 256 to 1,536 features, logistic | 44 | 1.06; 1.07 | 0.05 | -0.1; -0.1 | 100; 100 | 8.6; 8.7 |
| The same, MLP | 44 | 2.71; 2.63 | 0.09 | -2.0; -1.8 | 89; 91 | 11.2; 11.1 |

On 13 narrow, unusual markets of the tuning set, the MAE went from 3.64 / 2.17 to 3.64 / 2.27, with standard errors of 0.04 / 0.15. Their MLPs are not shortened.
On nine real markets of that set, MLPs had a mean of 1.57 over three old seeds, and 1.66 to 1.68 with two discarded schedules. On ten real markets, the kept one
differed from full trainings by 0.03, with a standard error of 0.11. So a loss of about 0.1 on some real MLP tasks is not excluded.
Other metrics, deeper MLPs and boosted trees were not compared.

## What failed

| Attempt | Result |
| --- | --- |
| 6, 4 and 3 epochs for every MLP | 48 wide quotes: 2.49 became 2.57, 3.04 and 3.27. Coverage fell to 85% for the last two |
| Continuing the partial MLP on all rows, for 3 epochs | 2.74 |
| Continuing the whole MLP with the pilots' labels, for 2 epochs | Better on synthetic markets (2.73 to 2.47), but 1.51 became 1.81 on real ones. It overfits less, and the correction then adds too much |
| No training with the pilots' labels | The same: 2.58 to 2.10, but 1.63 to 1.82 |
| About half of the epochs and 2/3 to 3/4 of the rows for those labels | The two biases cancel, and the tuning markets showed little loss. On nine new synthetic ones, 1.46 became 1.74 |
| The sold mix's gain as its fast gain, plus the named mix's simulated less its fast gain | Worse than a second simulation: 3.5 for 2.2 on 13 wide logistic pairs, and 2.9 for 1.9 on 30 narrow MLP pairs. Equal on 13 wide MLP pairs |
| Starting the whole logistic fit from the partial one | 11 to 28 passes instead of 6 to 17. Half of its weights were about as good as none |

I expected the sample's overfitting to be an artifact that fewer epochs would remove. They do help families with noisy labels, but slow learners lose up to 10 points.

## What remains

| One simulation of 44,600 rows by 768, at the BLAS's 90 GFLOP/s | GFLOP | Bound, s | Measured |
| --- | ---: | ---: | ---: |
| Three MLP trainings, counted without the sampling | 355 | 3.9 | 4.3 |
| Drawing, conditioning and decoding | About 45 | 0.5 | 1.3 |
| Logistic fits, which memory bounds | About 30 | 0.3 | 0.5 |

Half of the quotes simulate twice, so a quote's bound is about 4 s, against 6.5. The goal of 50,000 an hour allows 2.3 s on a slower processor. It needs smaller trainings and a new
correction for them. The synthetic markets' results above suggest that a refit could do without the pilots' labels there.

**Autogroup scheduling** is unchanged. Idle workers in a session of their own, with the lowest autogroup priority, would yield to every process of the machine.
They would also starve whenever anything else keeps it busy, as the parallel tests do, and the local cluster finds a node's processes by its session. It was not built.

## With 8-bit products

The aim was half of release 0.5.0's cost. **It was met for logistic regression with 60 classes, and missed otherwise.** `benchmarks/new_tasks/simulations.py` ran once with each release,
on the same evidence and seed 2 of the workloads' markets. Errors are against training on the real tables, for the named and the sold mix.

| 0.5.0; now | CPU s a quote | MAE, points | Gains |
| --- | --- | --- | ---: |
| `wide`, logistic | 2.12; 1.73 | 1.78; 1.88 | 18 |
| `wide`, MLP | 5.49; 3.18 | 2.17; 2.01 | 18 |
| `diagnosis`, logistic | 13.7; 5.8 | 3.34; 2.46 | 12 |
| `diagnosis`, MLP | 7.7; 4.5 | 4.32; 4.41 | 12 |

The trainers are those of [new tasks](integer-training.md). The sold mix is simulated first, so no unsold seller changes its gain. The named mix then samples those rows,
and draws only its other sellers, with the same transport. That saves the fixed part of a second draw, which took 0.5 s at 768 features and 0.9 s at 1,024.

Drawing is now most of a logistic quote: 1.3 s for `wide` and 2.4 s for `diagnosis`, in dense float32 products and eigendecompositions, of which none takes over 0.3 s.
A task's first simulation still takes 0.8 or 1.5 s more. A further cut needs fewer rows or trainings, and so a new correction.
