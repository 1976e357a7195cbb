# What limits the estimate

## Problem

Version 4 missed the targets of 1.0 and 1.5 points. Clusters gave 1.7 / 2.0 (logistic / MLP) on real
embeddings, and the calibration 1.3 / 1.6. Figures are mean absolute errors (MAE) of accuracy for
sellers of 20,000 rows or more, on left-out sources.

**The gap was the choice of markets, not the cluster.** On the benchmark's own markets and tasks the
calibration gave 1.56 / 1.77, and the clusters 1.57 / 1.78. `plankton` added the rest. A third of the
benchmark's real markets have 2,048 features, against a seventh of the calibration's.

## Diagnosis

I expected one offset for each image set. It is a small part. The deviation of the real errors:

| After removing the mean of each | Logistic | MLP |
| --- | --- | --- |
| Nothing | 2.08 | 2.53 |
| Image set | 2.04 | 2.49 |
| Market | 1.88 | 2.19 |
| Task (about four quotes, so partly chance) | 1.48 | 1.76 |

The median error is only 0.7 / 1.05. The tail has weak penalties on 2,048 features, sellers that swap
classes, class weights, and 100 classes. The ground truth's three seeds add about 0.25 to an MLP's score.

The uncorrected logistic surrogate on the worst markets, ten quotes each, as MAE (bias):

| Market | As released | Exact moments | Pilot with 100 times the rho | Both |
| --- | --- | --- | --- | --- |
| `cifar100-resnet50-tail` | 7.5 (+7.5) | 7.7 | 8.2 | 8.2 (+8.2) |
| `mednist-resnet50-native` | 5.8 (+5.7) | 5.7 | 6.2 | 6.1 (+4.0) |
| `gtsrb-resnet18-native` | 5.5 (-5.4) | 5.4 | 4.2 | 3.5 (-3.4) |
| `gtsrb-resnet50-binary` | 1.9 (+0.9) | 1.9 | 1.2 | 1.1 (-0.3) |

So privacy is not the main limit. Real training overfits, and how much depends on rows that no release shows.

## Attempts

Each was refitted in six folds of sources. The figure is the mean over all quotes and sources of two
thirds of accuracy's MAE and one third of balanced accuracy's. **Another seed moves it by 0.03**, and
the real MAE by up to 0.08. Each was run once, so smaller differences mean nothing.

| Change | Logistic | MLP |
| --- | --- | --- |
| Version 4's linear settings, with every fold fitted in full | 1.39 | 2.10 |
| A hidden layer, and covariates for untested rows | 1.32 | 1.98 |
| Also sharpness by row and class, and uncompressed logits (kept; the base of the next four) | 1.30 | 1.99 |
| Oracle: the true rate of label errors | 1.23 | 1.93 |
| Oracle: the true class counts | 1.28 | 1.95 |
| Oracle: the true camera shares and repeated views | 1.30 | 1.98 |
| Real training, scaled down to the same rows over width | 1.30 | Not run |
| On the second row: intercepts recalibrated on the validation rows | 1.33 | 2.03 |
| Dropped columns' logits removed or centered, as voters | 1.33 | 1.98 |
| The other kind's teachers as a voter | 1.33 | 1.99 |
| The geometry of the site shift, and the Wasserstein distance | 1.35 | 2.03 |
| Five more statistics of the label histogram | 1.34 | 2.05 |
| The histogram against the pilot's on the validation rows | 1.32 | 2.02 |
| The law's noise for each pair of classes | 1.33 | 2.04 |
| All seven, at several times the cost | 1.29 | 1.91 to 1.98 |

Even a perfect release of the label-error rate would gain 3 to 5%, so I asked for none. The scaled-down
training fitted the validation rows' surrogate logits, Gaussian columns with the task's spectrum, and
the estimated label errors. It correlates with the needed correction better than the law does (0.51
against 0.41), but not with what the fit leaves (0.07).

**Free models as voters.** A tuned MLP, the buyer's model with the reference set, and a leave-one-out ridge
regression moved the real MAE from 1.30 / 1.60 to 1.33 / 1.57. As covariates too they gave 1.46 / 1.68,
because they identify the image set.

**Pseudo-sellers.** I listed the reference set as a seller, with the privacy noise of twelve times its rows,
and compared its quote with real training, on 36 real markets. That error's correlation with the errors of
real sellers on the same task was 0.07 / 0.04, and 0.12 / 0.01 by market. Subtracting 15% of the market's mean
moved the MAE from 0.67 / 1.49 to 0.68 / 1.50, and all of it to 1.16 / 2.09. Two thousand clean rows overfit
in another way than 30,000 with wrong labels.

**AUROC and sensitivity from rows.** Ranking a blend of the voters' logits instead of the surrogate's gave
0.70 / 0.98 for real AUROC against 0.68 / 1.01, and 0.69 / 1.12 against 0.44 / 1.11 on synthetic markets.
A hidden layer in the shift gained nothing. Scoring the surrogate's logits with each class's label bonus and
the law's noise, uncorrected, gave 1.02 / 1.34 against 0.82 / 1.42 (lean markets). As further inputs of the shift,
three such scores moved the MLP's real AUROC from 1.09 to 0.99 and its sensitivity from 2.86 to 2.58, and nothing
else. That needs twelve more scorings, and came after the constants were final. It is worth a closed form.

## Choice

| Kept | Its own effect |
| --- | --- |
| The mean of three networks | About 0.03 in the figure above, and less noise between fits |
| Markets repeated with 24 to 64 table columns and a quarter to four times the pilots' rho | None on usual markets. On such markets, 2.3 / 3.8 to 1.7 / 2.3. `plankton`'s MLP bias went from -1.7 to -1.2 in one run, and did not move in another |
| A covariate for that narrowing, and less weight decay | Without both, those markets raised usual MLP quotes: 2.17 against 2.02 on the benchmark's markets |
| 280 logistic trainings on 14 further markets of 2,048 features | `cifar100-resnet50-tail` from 3.0 to 1.3, together with the three changes above |

The ground truth does not depend on the evidence, so varied evidence is free training data. The last row is the
only large gain, and says what to do next: more ground truth where errors are large, above all for MLPs.

Version 4's left-out figures were optimistic. Its folds were one linear step from the fit on all sources, and its
covariates were chosen on all of them. Fitted in full, in six folds, its design gives 1.37 / 1.76 on real embeddings,
not 1.29 / 1.64. So version 5's gain is smaller against the published figures than in the table above.

On clusters, the real MAE went from 1.65 / 1.97 to 1.46 / 2.01, and the synthetic one from 0.87 / 1.72 to 0.79 / 1.73, with
cheaper surrogates. **The MLP did not improve**, and its real bias rose from +0.3 to +0.8. The file of constants grew to 13,000 numbers.

## Cost of a fit

A fit reads 384 of a task's rows, sampled by importance with a control variate, and takes analytic gradients.
One network takes about six seconds. Sources, not samples, limit it: leaving out markets instead of sources
gives 1.26 / 1.84 in the table's figure, against 1.32 / 2.00.
