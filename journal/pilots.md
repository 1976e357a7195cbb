# Solo pilots, once a commitment

## Problem

The Gaussian surrogate was 12 points below the true MLP on the dermatology family. Prototype figures
said that affordable joint pilots left 2.3. Joint pilots also cannot support a price: they say
nothing about one seller's rows, and each participant sees a model trained on the others'.

## Choice

A private pilot on n rows with D parameters at cost rho is worth about n^2 rho / D noise-free rows.
So a 50,000-row seller can afford one pilot near its own size, and a large one pays almost nothing.
Each commitment therefore spends 72% of its pilot budget on one MLP pilot and 10% on a logistic one.
Nothing is spent per quote. Mixes are predicted by mixing solo pilots row by row.

## First round: tuning on one family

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
MLP surrogate of [the estimator](estimator.md). Clipping rows to the table's norm bound cost nothing
measurable (+0.1 to +0.5).

## Second round: the noise was twice what the budget required

The first estimator was 4 points off on an unseen family. I built 19 test cases from ten families
(22,000 and 70,000 rows) and measured the pilot's accuracy minus that of real training on the seller's
rows alone. The mean was -6.9, with a deviation of 7.2 between cases. No correction can remove a gap
that varies so much.

I had read "18 epochs: -4.5" above as better convergence. It was the accountant. At 12 epochs in 1,024
steps the noise multiplier is about 0.7, where subsampling barely amplifies a Renyi bound. The noise
was 2.1 times the Gaussian limit `q sqrt(T / 2 rho)`. At 30 epochs in 256 steps it is 1.1 times, at the
same rho.

| Change, alone | Mean gap | Deviation |
| --- | --- | --- |
| None | -6.9 | 7.2 |
| No noise | -1.2 | 4.3 |
| 30 epochs | -4.8 | 5.6 |
| Whitening undone | -5.2 | 6.5 |
| Start from the sketch's Gaussians | -7.2 | 6.3 |
| Stretch the directions in which classes differ | -6.1 | 7.0 |
| Adam; class weights; other initial scales | -7.2; -8.3; -6.8 to -7.6 | 7.0 to 8.0 |

| Change, from 40 epochs in 256 steps with 3/4 of the whitening undone | Mean gap | Deviation |
| --- | --- | --- |
| None | -2.3 | 3.6 |
| Start from the sketch's Gaussians | -1.3 | 3.3 |
| Center the inputs on the seller's mean | -1.6 | 2.7 |
| Add the Gaussians' gradient to each step | -1.7 | 4.0 |
| 80 epochs; 30% more rho; 256 hidden units | -2.0; -1.9; -2.2 | 3.5 to 3.8 |
| **Start and centering, with a falling learning rate (kept)** | **-0.6** | **2.2** |

The warm start had failed in the prototype and did nothing here at the old noise, which erased it. It
only pays once the noise is low. Without any noise the kept design has a deviation of 2.6, so what
remains is not privacy: two seeds of real training agree on only 79 to 89% of rows in the worst cases.

Not kept, from the final design: the Gaussians' gradient or a pull towards the start (no further
gain); whitening by the seller's own covariance (-0.6); clipping by the Jacobian's norm alone, which
removes the clipping bias but diverged on large sellers; recalibrating the final logits on the seller's
rows (no gain). Plain SGD without momentum oscillated and shifted decision thresholds by up to 13 points.

The map that centers and unwhitens is applied before clipping, so the seller needs it. It has small
integer entries, which makes the float32 product exact and each row's input independent of its batch.
A pilot now takes about 1.4 times the CPU.

## A failure, and its repair: correcting the logistic surrogate by the pilot's gradient

The mean noisy gradient of a logistic pilot measures what the Gaussians miss, so I added it to the
surrogate's loss as a linear term. MAE went from 0.62 to 1.09 on dermatology, 0.84 to 3.08 on
Fashion and 1.76 to 23.8 on the spherical family; James-Stein shrinkage did not save it. A linear
term is unbounded along directions with almost no curvature, such as rare classes.

With warm starts, the logistic pilot agrees with real training on more rows than the surrogate does
(93% against 90%). Adding the difference between a pilot and its seller's surrogate to the mix's weights
still failed: 1.20 became 1.07 at a quarter of it and 3.13 at all of it, because the buyer's rows no
longer corrected what the sellers lack. Moving the Gaussians' loss by that difference, and solving again,
is bounded and lets them: 0.99 at 0.4 of it, and 1.25 at all of it with rare classes shrunk. A factor of 0.55 was
shipped first.

The report's Fashion market then got worse than version 2 (1.11 against 0.77), all of it in pairs with a
mislabelling seller. Clipping makes a pilot overconfident, which is harmless alone and lets that seller
outvote the others in a mix. On calibration markets:

| Adjustment | Real, single | Real, mixes | Synthetic, single | Synthetic, mixes |
| --- | --- | --- | --- | --- |
| None | 0.90 | 0.74 | 1.12 | 0.99 |
| 0.55 of the difference | 0.93 | 1.01 | 0.91 | 1.07 |
| That, shrunk for mixes | 0.93 | 0.74 | 0.91 | 0.96 |
| That, at an equal variance of the logits instead | 0.82 | 0.76 | 0.81 | 0.91 |
| Both, with a factor of 0.7 (kept) | 0.82 | 0.73 | 0.79 | 0.88 |

The `imaging` results had been seen once by then. The change affects only logistic tasks, and was chosen
on the markets above.
