# Stored synthetic rows and compiled estimates

## Problem

With 400 sellers and 64 features a replayed quote took 116 to 148 ms. Outside the MLP surrogate, most of that was
logistic fits of 5 ms and row models of 3 to 5 ms, several of each. Neither was bound by arithmetic: a fit spent about a third
of its time on gradients. On a machine whose cores are all busy, a NumPy call that is not in the cache takes 5 to 10
microseconds, and an estimate made several hundred.

## Result

`python -m benchmarks.load.replay --market DIR --seed 21`, then 22 and 23, at `7c9fa53` and `3492c0c` alternately on a busy
machine. The wide market has 100 sellers, and ran with three buyers. The commits between them also changed the
[MLP surrogate](mlp-surrogate.md), the row model and pricing. The aim of 20 ms at 64 features was missed; that of 50 at 768 was met.

| CPU ms | | 64 features | 768 features |
| --- | --- | --- | --- |
| A quote | Before | 148, 129, 116 | 171, 147, 128 |
| | After | 40, 43, 36 | 46, 41, 42 |
| A task's first search | Before | 727, 595, 492 | 1,207, 1,200, 972 |
| | After | 253, 271, 237 | 451, 454, 487 |
| One seller of a ranking | Before | 36, 28, 24 | 55, 47, 41 |
| | After | 11, 11, 9 | 17, 16, 15 |

Each change against its parent commit, alternately, with seeds 11 to 13 and six tasks of 25 quotes. Equal code differs
by up to 50% between such runs, so the last two gains are within the noise of a whole quote.

| Change | What it acts on, ms a call | Before | After | A quote before | After |
| --- | --- | --- | --- | --- | --- |
| Stored rows and a compiled solver | A fit | 5.9, 4.6, 5.9 | 1.2, 1.2, 1.1 | 160, 136, 150 | 102, 116, 85 |
| In the same commit: blocked kernels | A seller's teacher and density | 1.9, 1.4, 1.8 | 0.8, 0.8, 0.7 | | |
| In the same commit: one division of the weights | Estimates a quote | 7.8, 8.5, 7.6 | 6.4, 7.3, 6.2 | | |
| Compiled covariates and row model | A row model | 5.2, 3.9, 3.6 | 1.2, 1.5, 1.0 | 86, 73, 59 | 40, 62, 36 |
| AUROC from histograms; compiled standard scores | A row model | 2.2, 1.4, 1.4 | 1.1, 1.4, 1.2 | 64, 51, 43 | 41, 60, 42 |
| Residuals in 16 bits, at 768 features | A seller's teacher and density | 2.6, 2.4, 2.1 | 1.7, 1.9, 1.7 | 55, 59, 45 | 44, 56, 43 |
| In the same commit: no delivery fields in a ranking | A ranked seller | 20, 19, 17 | 15, 17, 13 | | |

The compiled row model moved predicted gains by 0.0002 points on average, and the 16 bits by none.

## The logistic surrogate

732 mixes of 30 corpus markets, under constants that left their source out and were not refitted. The error is the mean
absolute deviation of the accuracy error from its median. The distance is that from the estimate with 16,384 rows.

| Rows and solver | Gradients | Error | Distance: one seller | Several |
| --- | ---: | ---: | ---: | ---: |
| 4,096 independent rows, to 2e-5 nats (before) | 10.5 | 0.88 | 0.09 | 0.25 |
| 16,384 | 9.8 | 0.84 | 0 | 0 |
| 2,048 | 11.3 | 0.94 | 0.15 | 0.48 |
| 2,048, sampled near the teacher's boundaries | 11.3 | 0.93 | 0.15 | 0.42 |
| 2,048, with each class's exact moments | 11.3 | 0.91 | 0.11 | 0.40 |
| 4,096, to 3e-4 | 6.5 | 0.91 | 0.14 | 0.30 |
| That, with the free model in the initial weights | 5.6 | 0.91 | 0.14 | 0.28 |
| That, with one preconditioner for the task | 6.8 | 0.92 | 0.20 | 0.31 |
| 4,096 from antithetic orthogonal bases, to 1e-4, with those initial weights | 7.0 | 0.89 | 0.11 | 0.19 |
| 2,048 of those | 7.6 | 0.92 | 0.12 | 0.35 |

Kept: the last two rows, for several sellers and for one. A second moment weighted by curvature saved 0.4 gradients, and a
tenth of the damping lowered the error by 0.01. The step that fails the stopping test is applied without being evaluated.
The mean absolute error then went from 0.870 to 0.867 for one seller, from 0.911 to 0.860 for several, and from 1.02 to 0.91
for over ten. The variants were chosen on the same mixes. None of those markets has over 45 classes.

Every seller uses the same normal rows, so rankings share their sampling error. Classes follow a golden-ratio sequence, so
any range of a table is stratified, and a mix takes consecutive ranges. A change of weights thus shifts the sample and does not redraw it.

## Optimized weights

The regret is the screening gain lost against the best of two divisions by four buyer shares, for mixes of several sellers.
The ranges cover both model kinds, on the corpus and on the load's market.

| Policy | Estimates | Regret, points |
| --- | --- | --- |
| Climb along both divisions (before) | About 3.9 | 0.00 to 0.05 |
| Divide by gain, at a buyer's share of 0.1 | 1 | 0.36 to 0.92 |
| Divide by size, and climb | 2.8 to 3.7 | 0.58 to 1.73 |
| Divide by gain unless the gains are equal, and climb | 2.9 to 3.4 | 0.03 to 0.08 |
| That, from the top for weak sellers, until a step gains under 0.3 (kept) | 2.3 to 2.6 | 0.02 to 0.09 |

With the kept policy, 2 to 3% of MLP mixes screen over 0.3 points below their pooled weighting.

## Kernels

A tile of 4 by 4, whose inner loop runs along 256 rows at a constant stride, multiplies 8 by 64 by 2,048 in 16 microseconds, also
from 8-bit rows. The earlier tile took 23, and the BLAS 99. From memory, the tile's four interleaved streams get half the
bandwidth: reading each block's cache lines in order first took 768 columns from 1.08 to 0.63 ms.

## What failed

- **A solo test without a fit.** The teacher blended with the baseline misses the true gain by 2.0 points, and screening by 1.2.
  With a margin of 4 points it decided 38 to 63% of the sellers, and still passed 6% of the wide MLP sellers wrongly. The
  price's cap and optimized weights need most solo estimates anyway.
- **A coarser logistic voter for MLP tasks**, with half the rows and a tolerance of 1e-3. After a refit, the left-out error of
  screening went from 1.75 to 1.77 on real markets and from 2.51 to 2.66 on synthetic ones.

## Not built

Each of these was estimated at 2 to 4% of a quote:

- Sharing solo fits between tasks with the same training rows. Most would be evicted, or on another node, by the next task.
- Evaluating a pilot once for its teacher and its fusion.
- Choosing the buyer's share on a mix's three best sellers.

The cost of compilation is a first import of about 60 s, for all 53 kernels of the package.
