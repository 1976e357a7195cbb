# The simulated estimate

Pairs are logistic regression / MLP, in points. MAE is the mean absolute error of the accuracy gain. [The manual](../docs/concepts/simulation.md) has the final figures.

## Problem

[The comparison of releases](release-designs.md) left one untried design: a private mixture as the generator's components, conditioned on the sketch and the
linear pilot. The floors were an MAE of 1.0 / 1.5 at about 10 core-seconds a quote.

**The floors are missed for real logistic and wide MLP tasks, and uncorrected simulation is worse than the fast estimate for MLPs.** A fitted correction, which also reads the fast
estimate, is a tenth to a third better than that estimate.

Every experiment below has one noise seed, one draw and one training a request. Differences under 0.2 are noise.

## The mixture

It follows a research prototype's private EM, at a fifth of its budget. It has no gradients and no class moments, because the pilot and the sketch have those.
Its coordinates come from the public transform alone, so a seller needs no reference set.

| Uncorrected MAE | Requests of each model | Without | With, at rho 0.16 | Fast estimate of that time |
| --- | --- | --- | --- | --- |
| Tuning: `fashion`, `gtsrb`, `mednist`, `tiny_imagenet` | 48 | 2.25 / 2.20 | 1.41 / 1.58 | 1.03 / 1.31 |
| Tuning: six wide or tall families | 22 | 2.68 / 4.55 | 1.69 / 3.96 | 2.24 / 2.21 |
| Confirmation: `blood`, `cifar10`, `cifar100`, `plankton` | 52 | 1.93 / 3.56 | 1.42 / 3.21 | 1.36 / 2.04 |
| Confirmation: four other families | 14 | 0.53 / 5.29 | 0.74 / 3.61 | 0.58 / 2.24 |

In the confirmation, the mixture's budget came out of the pilots' (0.40 for 0.56). In tuning it was additional.

I expected the mixture to need unclipped rows, and so a new stored column at each seller. The stored, clipped rows gave 1.36 for 1.41.

## Ablations

Logistic tasks on the tuning markets, before the gradient's fix below.

| Uncorrected MAE | Real | Synthetic |
| --- | --- | --- |
| All evidence | 1.41 | 1.69 |
| Without the mixture | 2.25 | 2.68 |
| Without the linear pilot's gradient | 2.34 | 2.78 |
| Without the sketch's moments | 1.60 | 1.55 |
| Without the mixture's pooled covariance | 1.48 | 2.03 |

## The pilot's gradient

The first version was 9 points too low on a plain market of 32 features, where rows moved by up to 100 deviations. The gradient is that of centered rows, but the update
assumed that a shift of the whole table changes it. Later experiments used the ten hardest markets, three of which were from the confirmation set.

| Logistic MAE, 50 requests | |
| --- | --- |
| First version | 2.13 |
| Centered errors, matched exactly (kept) | 1.44 |
| Label means held fixed, or held up to their noise | 1.80; 1.77 to 2.28 |
| Half, or twice, the assumed clip norm | 1.69, 1.56 |
| 1.3 times the step | 2.54 |
| The MLP pilot's gradient too | 1.40, with less bias and more spread |

Where no column is dropped, the gradient is now skipped: the sketch is more precise, and the pilot's weight decay biases it.

## What failed

| Attempt | Result |
| --- | --- |
| Other sellers' covariances as a prior, from up to seven | Logistic 2.13 became 2.30. Hundreds of sellers are untried |
| The pilots' rate of label errors in place of the mixture's | 2.13 / 2.97 became 2.71 / 2.84 |
| Denoising along the table's principal axes | 2.20 / 2.95 |
| More weight for local covariances; less diagonal shrinkage | MLP 3.15; 3.03 |
| Moving rows until the MLP pilot has its real accuracy | MLP 3.96 became 3.42 on synthetic markets, and 1.58 became 1.70 on real ones |
| The MLP pilot's labels alone | 3.03 on synthetic markets, but 7.9 for 2.8 on `trees` |
| Those labels on half of the rows | 3.49 and 1.46 |

The two labellings err differently: +5.1 and −2.3 on `cifar100` with noisy labels. So both are trained, and the correction weighs them.
Repeating the pilots on the drawn table, as a control variate, cost 8 core-seconds in the earlier comparison. The stored pilots' accuracy on the drawn table replaces it.

## Large mixes

Training on a weighted sample of **real** rows has an MAE of 0.51 / 0.91, on the 44 synthetic tuning requests of up to 3.4 million rows. So the generator's error dominates.

| 11 mixes of 157,000 to 405,000 wide rows, uncorrected | MAE | Core-seconds |
| --- | --- | --- |
| A sample of 15 to 37% (kept) | 1.23 / 3.54 | Under 10 |
| The full size | 1.08 / 2.77 | 7 to 26, and linear in the rows |

The correction has a term for a law in the inverse root of the row count. The fit gives it a weight of only about 0.1: the difference between two small trainings is mostly noise.

The experiments and the calibration's logistic runs used a separate L-BFGS of at most about 60 passes. On real rows its accuracy was within 0.19 points of scikit-learn's on average,
sampling included. It took 141 s at 6,144 features, so the baseline's solver replaced it. On 21 requests both differ by 0.05 points on average.

## The correction

It is the fast estimate's kind of score model, and reads fast estimates that left out the same source. These are left-out sources, on the first 136 markets.

| MAE | Real | Wide | Small markets |
| --- | --- | --- | --- |
| Uncorrected | 1.47 / 2.35 | 1.12 / 4.76 | 2.09 / 3.00 |
| Fast estimate | 1.29 / 1.69 | 1.33 / 2.87 | 2.54 / 2.83 |
| Their mean | 1.26 / 1.76 | 1.02 / 3.04 | 2.10 / 2.37 |
| Corrected without the fast estimate | 1.26 / 1.71 | 1.01 / 2.37 | 2.09 / 2.10 |
| Corrected with it (kept) | 1.25 / 1.62 | 1.00 / 2.27 | 2.08 / 2.10 |

A model for each kind of task, more weight for accuracy, a fifth or four times the weight decay, and less noise on the terms changed nothing measurable.

## Open

- Wide non-linear MLP mixes are 5 points too low before the correction. Neither 48 components nor a solo pilot holds what many sellers teach together.
- `blood` and `plankton` MLPs are 3 too low. Their sellers hold several views of each image, which drawn rows do not imitate.
- Half of these markets, and nearly all real ones, had pilots at rho 0.56. [The next fit](direct-intervals.md) simulated them again.
- The corpus's mixtures treat a row as the privacy unit, so those of sellers with several records a patient are noisier than the fitted ones.
