# Pilots at the encoder's full width

## Problem

Pilots and delivered models saw 128 projected columns. On four ResNet-18 markets, a linear pilot in those
columns gave 3.0 points over the free alternative, and the same pilot on all 512 gave 4.7.

All figures are points of test accuracy over the tuned free model, after [fusion](fusion.md), with
simulated noise and one seed for each seller. A mean covers 12 to 24 pairs of a buyer and a seller, and a
new seed moves it by about 0.06. Most come from throwaway prototypes, and each table has its own markets.

The corpus's markets have camera shifts, under which pooled training is weak and almost any pilot beats
it. So I added markets whose parties draw from one distribution. They are the hard case.

## The linear pilot

One change at a time from a start at the reference model, `(C + I)^-1/2` whitening, 64 steps and rho 0.45:

| Change | Accuracy | Balanced |
| --- | --- | --- |
| None | 4.68 | 5.25 |
| Only the table's 128 columns | 3.01 | 3.49 |
| **Whiten only those columns, and scale the rest by one factor (kept)** | 4.59 | 5.23 |
| That, with the seller's own covariance (kept) | 4.66 | 5.24 |
| No whitening | 4.20 | 4.70 |
| No centering / the seller's exact full-width mean | 4.71 / 4.69 | 5.29 / 5.22 |
| Cold start | 4.63 | 4.70 |
| Half / twice the clip norm | 4.62 / 4.24 | 4.98 / 4.82 |
| Half / twice the step | 3.89 / 5.07 | 4.34 / 5.46 |
| No penalty (kept) | 4.76 | 5.29 |
| Average the last half instead of three quarters (kept) | 4.91 | 5.36 |
| Four times the steps, of the same total length | 4.59 | 5.29 |

So no full-width mean or covariance is released, and none is sent. I had suspected too few steps, but
only their total length matters. It is best when the accumulated noise moves a logit by about 1. Looser
clipping pays only with little noise: at 25 times the rho, 0.8 instead of 0.3 of a row's norm gained 0.1.

Class weights gained 0.05 of balanced accuracy and lost 0.03 of accuracy, whether on rows or on the
coordinates of the error. Fusion refits the intercepts anyway. A pull towards the start gained nothing
over a shorter step. Starting from the reference model instead of the sketch gained 0.02 and 0.14, which
did not justify a second kind of start.

## The MLP

Total rho 0.45, on Fashion-MNIST, CIFAR-10 and GTSRB:

| Design | Logistic task | MLP task |
| --- | --- | --- |
| A linear pilot alone | 6.20 | 6.24 |
| One network with a full-width linear path, linearized for logistic tasks | 5.88 | 6.26 |
| A linear pilot at 0.3, and an MLP on 128 columns | 5.87 | 5.87 |
| A linear pilot at half, and nothing else | 5.77 | 5.75 |
| That, and hidden units boosted from its logits | | 5.96 |
| That, and an MLP whose hidden units read every column | | 6.00 |
| That, and an MLP with a linear path from all columns | 5.90 | 6.30 |
| **That, and an MLP with a linear path from the residual (kept)** | 5.82 | 6.22 |

On these embeddings hidden units barely pay for their noise: they gain 0.25 on Fashion-MNIST and lose 0.5
on GTSRB. They stay because the synthetic families need them, and a wide encoder may be as non-linear.
That costs logistic tasks about 0.35, of which linearizing the MLP pilot recovers some. The kept design is
the old network when nothing is dropped, so stored pilots need no conversion.

On eight corpus markets, longer steps, tighter clipping, more decay, 32 units and an 80% share of the
budget each changed the MLP task's 3.65 by -0.2 to 0. Ten times the rho gave 4.2, and pooled training 4.5.
What is missing is privacy budget.

A training job at rho 0.055, as a further source for one seller of 20,000 to 70,000 rows, added nothing
(-0.04), and 0.07 at rho 0.15.

## The residual

The residual is computed at ingestion, since two products with a 2,048 x 128 basis would cost more than
a step. I first avoided a change of the schema by standardizing with the norms of the projection's rows.
That removes the wrong subspace, and the encoder's strongest directions leak into the residual. With the
true column scales, Fashion-MNIST went from about 2.4 to 2.7. The schema now has them as an optional field,
and a schema of release 0.1.0 uses the norms.

NumPy's cast from float16 took 8 of a step's 20 µs a row at 2,048 columns. Integer shifts take 2.3.

## Label errors

Each pilot ends with a histogram of logit margin against the label's rank. It is one more round of the
same sampled Gaussian, so it needs no accounting of its own. A confusion matrix was rejected by arithmetic:
at 100 classes the noise of its off-diagonal sum is 100 times that of one cell.

The disagreement among the most confident fifth of the rows estimates the error rate with a median error
of 0.010 on 20 real sellers and 0.015 on 20 synthetic ones. It reads 0.04 to 0.07 on clean CIFAR-100. It
misses systematic swaps (0.03 for a true 0.23), because the pilot learns them; they show in the pilot's
validation score instead. Removing each row's own influence on the pilot was not tried.
