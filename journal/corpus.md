# The corpus that judges the estimator

## Problem

Release 0.1.0 was calibrated and judged on synthetic features and on one image set reduced to 128
columns. A prototype for wide embeddings cut the error by 60% on CIFAR-10, with any encoder, and was
worse than 0.1.0 on two other image sets (prototype figures). A new encoder is therefore no test;
only a new image set is. The earlier ground truth was a cache outside the repository, and was lost.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Site shift | Embed each seller's images separately: 150,000 views a market. Or shift the embeddings: free, but then the shift is what the estimator assumes | Each image gets one to three of four cameras, once. 807,000 views serve all 84 real markets, which are index arrays |
| Long tails | Subsampling a balanced set leaves no seller with 20,000 rows | Merge similar classes into the frequent ones, then subsample. A class that runs out flattens a large seller's tail |
| A buyer's three sets | Separate pools give a large set more foreign cameras than a small one | One draw, split by patient |
| Keys | A hash of the files changes with the processor's bfloat16 rounding | A hash of row identities and labels. Keys computed on 20 other machines all matched |
| What is stored | Probabilities for every row and seed: an estimated 2.5 GB for 5,000 trainings | Twelve scores a training (2 MB for 24,149, committed). The cache has each validation row's prediction. A new metric needs a new training |
| Number of markets | 52 markets with about 290 trainings each | Errors share an offset within a market, so the fit was limited by markets, not by trainings. 194 lean markets of 48 trainings were added |
| Sensitivity's ties | float32 probabilities of an overfitted model tie at 1 | Ground truth predicts in float64; the exchange ranks by odds |
| Label groups | Sketches by group would cost privacy for every grouping | Evidence stays in the schema's classes, and is summed for each task. For distances, a buyer's row takes the nearest class of its group |

Ground truth, projektor and the runs of 0.1.0 took about 105 core-hours in all.

## What went wrong

- The first value table compared deliveries with pooled training even where pooling harms, so the
  "margin" to match was -8.8 points on synthetic markets. Only purchases for which tuned pooled
  training beats the free alternative on the validation rows now count.
- Distinct main cameras were expected to keep large sellers' rows distinct. They do not: a frequent
  class exhausts its camera, and 26 to 63% of two sellers' rows are identical. Constants fitted to
  real mixes can therefore understate what independent clinics add. Only larger image sets fix this.
- MedNIST leaves no room for a gain: tuned pooled training beats the free alternative by 0.2 points.
  It stays, because label errors cost up to tens of points there, which tests the sign of a quote.
- An MLP task's free alternative was first tuned among MLPs only, although its delivery may be linear.
  Both tuned alternatives now include the linear grid. On 13 markets that moved margins by at most 0.3 points.

## Open faults that it found

- A class without training rows gets a constant logit of -30, so its probability still varies with the
  softmax's denominator and ranks rows better than chance. Ground truth gives it 0, and an area of 50%.
  On four `gtsrb` tasks the baseline AUROC was 2.6 to 4.7 points too high, which is about half of
  those quotes' error. [Intervals](intervals.md#a-baseline-that-ranked-absent-classes) has the fix.
- `plankton` was opened once, after the constants were final. Its MLP bias of -2.0 points is
  unexplained. A design that is chosen by it needs a new held-out set.
  The second round of design did look at it, so it joined the fit. No eighth image set was available, so
  two `plankton` markets of a fourth encoder are held out, which is a weaker test.
- The public transform's axes depend on the BLAS kernel. Cached sketches that were read under another
  kernel silently mismatched them, by up to 27 points. The transform is now cached with the evidence.
- scikit-learn stopped at its 1,000 iterations in 13 of 280 logistic trainings on 2,048 features.
