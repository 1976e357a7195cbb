# Features wider than the table

## Problem

A check outside the calibrated range lifted the dermatology family to 768 features through a random
ReLU layer, with sellers of 25,000 rows. Logistic estimates were 1 to 11 points low, inside intervals
of about 2.5. The baseline trains on all 768 features and the surrogate on the projection, so whatever
the other columns add was counted against the seller.

## The dimension

Mean error of predicted minus true accuracy gain, over the six useful sellers of two markets:

| Columns kept | Logistic | MLP |
| --- | --- | --- |
| 48 | -7.6 | -2.6 |
| 96 | -5.9 | -2.6 |
| 160 | -5.8 | -5.6 |
| 256 | -9.1 | -8.8 |

More columns keep more signal but add privacy noise, quadratically in the sketch. The default for
wide encoders is now 128, between the two best rows. It also makes a sketch a quarter of the size.
Features that fit a table stay whole: cutting the 256-wide spherical family to 64 columns cost up to
10 points.

## The correction

The gain in adjusted R squared from the dropped columns, on the task's own rows, predicts what is
hidden: 0.58 points of logistic accuracy for each point of it. It enters as a separate linear term
through the origin, so markets that drop nothing are unchanged. On 48 held-out projected markets:

| Model | MAE and coverage before | After |
| --- | --- | --- |
| Logistic | 2.35, 46% | 1.64, 89% |
| MLP | 2.87, 69% | 2.63, 89% |

On the 768-wide check, both changes took the logistic error from 7.7 to 1.4, with intervals of 8 to 9 points on
either side. The intervals are honest and wide; a second, cheaper sketch of the dropped columns' class
means would be the way to narrow them.

With version 3 of the estimator and 76 projected markets, letting the correction depend on the
estimate's own covariates took the logistic error from 1.66 to 1.48, and the MLP's from 2.69 to 2.41.

Version 4 removed the correction. Pilots now read every column: see [the estimator](estimator.md#version-4).
