# Intervals that hold

## Problem

Version 3 predicted an interval's width with the same kernel as its correction. On unseen families its
90% intervals held 59% to 88% of the time, and with 60 classes 2 of 10 held. A kernel has no reason to
widen where it has no data, and nothing tied the width to the metric's rows.

## Choice

The squared half-width is a sum of named, non-negative sources that are measured on the quote itself.
Their factors are fitted by a Laplace likelihood to the errors of left-out sources, for each stage and
metric. The baseline's seeds are a separate term, because both the exchange and the ground truth draw their own.

Coverage on left-out sources. The intervals' factors leave the source out too. The second row also
has a revised estimate:

| Design | All | Logistic sensitivity, over 1,024 features | Logistic accuracy, over 10 sellers | Logistic AUROC, over 40 classes |
| --- | --- | --- | --- | --- |
| The sources and one scale | 90% | 74% | 80% | 78% |
| Further sources for width, sellers and label groups | 90% | 74% | 84% | 79% |
| A scale by quantile regression on nine covariates | 89 to 90% | 81% | 86% | 76% |
| That, with the dropped columns' signal as a covariate | 89 to 90% | 80% | 86% | 77% |
| Nine covariates, and a source for unlisted classes (kept) | 89 to 90% | 81% | 86% | 80% |

The dropped columns' signal nearly identifies an image set, and cost 2 points of AUROC's coverage on real sets.

Coverage within one source varies, because its errors share an offset. Fitting to 92% left 3 of 30 pairs
of source and model under 85% instead of 6, with intervals 9% wider. They are already five times the mean
error, the price is capped by their lower end, and the wider ones just exceeded a test's bound on the
width, so I kept 90%. `COVERAGE` in
`calibration/interval_fit.py` sets it.

## Known misses

AUROC on GTSRB's 43 classes was covered under half of the time before the last change, which moved its
condition by only 4 points. In the test market whose projection hides most of the signal, a seller without
pilots is quoted 15.6, plus or minus 3.8, for a true gain of 20.5.

A pilot narrows the interval, and so raises the cap on the price. Constant pilots are discarded, but a seller
that returns its sketch's model untrained still gets the narrower interval. Its price stays within the measured margin.

## A baseline that ranked absent classes

A class without training rows had the constant logit -30. Its probability then varied with the other logits, and
AUROC credited the baseline for that ranking, where scikit-learn's model scores one half. The baseline now gives such a
class exactly 0. Two `gtsrb` markets were quoted again from clusters, once, with the same left-out constants:

| AUROC, large sellers, logistic / MLP | MAE | Bias | Coverage |
| --- | --- | --- | --- |
| Before | 4.49 / 2.93 | -4.43 / -2.30 | 4% / 57% |
| After | 1.46 / 1.69 | -0.90 / -0.29 | 45% / 86% |

The constants were not refitted. Sellers of 1,000 rows remain 13 points low, in 8 of 8 quotes outside their intervals.
The probable cause is that real training learns the classes that their sketches are too small to list.
