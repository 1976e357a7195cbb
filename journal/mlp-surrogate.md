# The MLP surrogate

## Problem

MLP quotes were 1.7 points too low for synthetic mixes of 12 to 30 sellers, 2 too low on `plankton`, and
3.1 off on `modes-classes60`. The surrogate was also 30% of a quote's cost.

## Method

About 2,000 MLP mixes of 134 corpus markets were cached with their evidence. Each variant refitted the row
model, linearized, with one source left out at a time; no fit saw `plankton`. Figures are the mean absolute
error (MAE) of accuracy for large sellers, as real / synthetic. Another seed moves them by about 0.03. The
sample and the ridge changed between rounds, so each row has its own control.

The first round was void. It refitted the public transform with another BLAS kernel than the cached evidence
had used, which changes the axes. One market was 27 points off, and real labels seemed to remove a third of the error.

## Mixes of dozens

| Change | Uncorrected bias | Left-out bias |
| --- | --- | --- |
| None | -3.8 | -0.5 |
| One random generator for the mix | -2.0 | -0.1 |
| That, on 4,096 rows and half the samples | -3.1 | 0.0 |
| That, with rows and steps that grow with the mix's square root | -1.2 | +0.1 |

The generator that selects validation rows was reseeded for each seller, so 24 sellers shared about 100 rows.
I had expected the start from one seller's pilot to be the cause. Neither a start from the free model nor half
of the units from each moved this bias by more than 0.3.

## What did not help

| Variant | MAE | Control |
| --- | --- | --- |
| The sellers' real rows, with the teachers' labels | 1.71 / 1.96 | 1.79 / 2.03 |
| Their real rows and real labels, 4,096 of them | 1.56 / 1.96 | 1.79 / 2.03 |
| Label noise with the sampling variance of the real row count | 1.83 / 2.03 | 1.79 / 2.03 |
| Validation rows mapped to the seller's covariances too | 1.89 / 1.91 | 1.79 / 2.03 |
| A random start | 1.80 / 2.07 | 1.79 / 2.03 |
| A floor under the teachers' probabilities, from the label histogram | 1.83 / 2.00 | 1.79 / 1.86 |
| The same from the true error rate | 1.64 / 1.89 | 1.71 / 1.86 |
| No validation rows; only validation rows | 1.93 / 1.78; 1.81 / 2.05 | 1.71 / 1.86 |
| One shift for all classes of those rows | 1.95 / 1.83 | 1.71 / 1.86 |
| Their labels from all teachers, each at its own site | 1.73 / 1.85 | 1.71 / 1.86 |
| That ensemble as a voter; the free MLP as a voter | 1.81 / 1.85; 1.78 / 1.86 | 1.79 / 1.86 |
| Their classes from a transition matrix fitted to the sketch's means | 1.88 / 1.95 | 1.86 / 1.89 |
| Class weights to the power 1 instead of 0.8 | 1.87 / 2.03 | 1.86 / 1.98 |
| A start from the free MLP; from half of it and half of the pilot | 1.87 / 2.08; 1.86 / 2.04 | 1.86 / 1.98 |
| At most 64 hidden units | 1.88 / 1.98 | 1.86 / 1.90 |

**No variant fixed `plankton` or `modes-classes60`.** Their left-out biases stayed between -0.9 and -1.6, and above
+2.2, even with real rows and labels. On `plankton`, every classifier is 2 to 6 points below real training.
The largest errors on `modes-classes60` are two mixes that cost over 20 points, and one task with class weights.
Over all markets the error is about 1.2 points for a seller that helps a little, and 4 to 5 for one that costs over 8.

## The schedule

It was 150 steps of 256 rows. It is now 320 steps of 64, growing with the mix's size to the power 0.15, on 4,096 rows that grow
to the power 0.3. These figures are from the settings network on six folds of about 80 markets:

| Schedule | MAE | Uncorrected |
| --- | --- | --- |
| 150 of 256, two seeds | 1.44 / 1.53; 1.48 / 1.55 | 2.20 / 2.18; 2.23 / 2.15 |
| 240 of 64 | 1.47 / 1.70 | 2.30 / 2.48 |
| 320 of 64, whiter inputs and 1.3 times the buyer's mass, two seeds (kept) | 1.42 / 1.56; 1.44 / 1.57 | 2.30 / 2.04; 2.26 / 2.03 |
| The same with 180 of 128, two seeds | 1.39 / 1.61; 1.45 / 1.55 | 2.26 / 2.02; 2.26 / 2.00 |

The linearized refit had shown no loss at 240 steps, and I adopted them first. What they underfit is the buyer's
rows. Alone, 1.4 times their mass took the uncorrected synthetic error from 2.49 to 2.18, whiter inputs to 2.34, half of the
units from the buyer's model to 2.32, and 360 steps to 2.14. The learning rate, the moments' decays and twice the rows gained nothing.

`python -m calibration evaluate` disagrees: 1.58 / 1.68 before and 1.52 / 1.85 after. The same samples with each source
left out alone give 1.51 / 1.69 and 1.46 / 1.72, so I read the difference as the noise of six folds. Weight averaging was not tried.

## Cost

CPU milliseconds a call, over mixes of 1 to 36 sellers, alternately on a busy machine:

| Version | 64 features | 768 features |
| --- | --- | --- |
| NumPy | 48, 51, 44 | 81, 63, 92 |
| [Compiled training](mlp-training.md) | 29, 38, 30 | 44, 46, 52 |
| That, with the new schedule on the profiles' stored rows | 18, 22, 19 | 24, 31, 27 |

`benchmarks.load.replay` later measured 13.6 at 64 features; the goal was 10. Training is 0.9 GFLOP and 55% of a call. The teachers' labels are 7%, and nothing else exceeds 5%.
Storing those labels would save only the three fifths that are not validation rows. A kernel that inserts the validation rows
was no faster than NumPy's indexing, and was removed.
