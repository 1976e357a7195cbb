# Solo pilots, once a commitment

## Problem

The Gaussian surrogate was 12 points below the true MLP on the dermatology family. Prototype figures
said that affordable joint pilots left 2.3. Joint pilots also cannot support a price: they say
nothing about one seller's rows, and each participant sees a model trained on the others'.

## Choice

A private pilot on n rows with D parameters at cost rho is worth about n^2 rho / D noise-free rows.
So a 50,000-row seller can afford one pilot near its own size, and a large one pays almost nothing.
Each commitment therefore spends 72% of its pilot budget on one MLP pilot and 8% on a logistic one.
Nothing is spent per quote. Mixes are predicted by mixing solo pilots row by row.

## What was tried

Accuracy of the pilot minus that of real training, mean of five sellers, one seed, rho 0.52.

| Change from plain SGD, 6 epochs, clip 0.5 sqrt(d) | Dermatology |
| --- | --- |
| None | -5.6 |
| No noise at all | -4.0 |
| 18 epochs | -4.5 |
| 3,000 steps instead of 1,024 | -5.3 |
| Half of the whitening undone / all of it | -5.2 / -5.8 |
| 64 / 256 hidden units | -6.3 / -6.1 |
| Slower output layer | -7.4 |
| Clip 2 sqrt(d) | -6.8 |
| 12 epochs, Adam, unwhitened | -4.5 |
| Clip 4 sqrt(d), Adam, no noise | -0.6 |

I had assumed that noise was the whole gap. It is not: tight clipping favors the majority class and
cost about 3 points without any noise, while loose clipping costs more than that in noise on a small
seller. The best clip norm and step length rise with n sqrt(rho / D), so the planner sets them from
that ratio. Momentum 0.9 permits the longer steps. Adam and partial whitening each gained under half
a point and would have put optimizer state or a matrix on the wire, so they were left out.

Training without the buyer's own 500 rows lost 1.8 points on dermatology and 6.5 on Fashion, and up
to 17 for a mislabelling seller. No pilot can see that effect. It led to the gated mixture and the
twins of [the estimator](estimator.md). Clipping rows to the table's norm bound cost nothing
measurable (+0.1 to +0.5).

## A failure: correcting the logistic surrogate by the pilot's gradient

The mean noisy gradient of a logistic pilot measures what the Gaussians miss, so I added it to the
surrogate's loss as a linear term. MAE went from 0.62 to 1.09 on dermatology, 0.84 to 3.08 on
Fashion and 1.76 to 23.8 on the spherical family; James-Stein shrinkage did not save it. A linear
term is unbounded along directions with almost no curvature, such as rare classes. The logistic
pilot is now only a covariate.
