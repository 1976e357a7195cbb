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

## Known misses of version 4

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

## Version 5

Figures are from `python -m calibration fit` or its six-fold prototype, on left-out sources. A cell is one source, metric and model kind.

### Rows that no audit counts

Version 4 scaled tested counts up by as much as 2.35 to keep small honest sellers unbiased, so eight copied
records weighed 602 rows. Surrogates now get exactly the tested counts. What real training has beyond them
is an expectation from those counts and the published rho: 43 rows for a listed class, and a censored
log-normal count for an unlisted one. A seller's own rho and noisy counts do not enter it.

The fault had three parts, and I found each only after fixing the one before. The test market has 24 classes,
a buyer that lacks six, and a seller of 1,000 rows that lists three. Its true gains are 16.0 and 13.2.

| Cumulative change | Test market: accuracy, AUROC | Corpus, classes without a known row: logistic bias of accuracy, AUROC |
| --- | --- | --- |
| AUROC takes the free model's value for an unlisted class; the row model gets covariates | -1.1, 8.5 | -3.1, -0.7 |
| The free model's probabilities are mixed into every classifier | Within its interval, 8.4 | -2.9, -1.1 |
| The shift applies only to the classes that are present | Within its interval, 8.6 | -3.4, -1.0 |
| The baseline's weight uses the expected rows, not the tested ones (with the larger corpus) | Within its interval, within 3 | -1.1, -0.5 |

### Validation rows in clusters

`gtsrb` has about 30 frames of each sign. The F statistic of the differences between the class means of the
buyer's training and validation rows measures that: its median is 8.7 there, and 1.0 to 1.2 for all other sources.
Similarity between validation rows does not (2.4 against 1.0 to 5.1). It multiplies the three sampling variances with no
fitted constant, so it works when the only clustered source is left out. Coverage of `gtsrb`, over its eight cells:

| Design | Coverage |
| --- | --- |
| Independent rows | 70 to 89% |
| The design effect on the sampling variances (kept) | 77 to 98%; only logistic AUROC is under 89% |
| Also its power 0.4 on all other sources | 86 to 99%, but a worse interval score, and the power would be fitted to this source alone |

### The scale of a new source

| Change | Result |
| --- | --- |
| All covariates in the scale instead of nine | Interval score 10.25 to 9.70 (synthetic) and 11.62 to 11.25 (real). Kept |
| A hidden layer in the scale | 9.64 and 11.33. Dropped |
| The Mahalanobis distance of the covariates | 5 cells under 85% instead of 6, and 2 to 5% wider. Dropped |
| A factor for 0.5 / 1 deviations of the sources' log scales | 11 / 6 of 120 cells under 85%, with other changes between the runs |
| 0.75 (kept) / 1, on the final corpus | 9 / 5 of 128 under 85%, and 10 / 16 over 96%, again with other changes. No value fits the band |
| Widening by twice the distance beyond the covariates' ranges | It counted that factor twice: without it, the 90% quantile of error over half-width was 0.9 to 1.06 at every distance. It is now quadratic in the largest distance |

`spherical` remains a confident error when it is left out: its MLP quotes are 2 points too high, and 69% are covered.
It is the only source whose sketches are very noisy while its classes are easy, and the others teach that noise hides gain.
The shipped constants include it. A source that is as unusual can be missed as badly.

### A test's bound on the width was dropped

`test_estimates.py` required a median half-width under 3 points in its market, whose table has 32 of 160 columns.
Fits that met the bound covered 77 to 79% there or missed by two half-widths. After calibration on narrow tables the
median is 3.1. The test now bounds the mean width by five times the mean error, which is looser in points. It also bounds
that error, and requires 85% coverage instead of 80% and no miss beyond 1.5 half-widths instead of 2.

### Perfect scores

Clusters covered real sensitivity 80 / 84% of the time for large sellers, and the calibration 88 / 90% on the same tasks.
Many misses were under 0.05 points: the true score was 100, and the interval's limit had been rounded below it. The limits
now round outwards. The MLP's coverage did not rise on the two markets that I repeated, probably because the ground truth's baseline
has other seeds, so that its gain can exceed the exchange's limit. The large misses are on 2,048 features.
