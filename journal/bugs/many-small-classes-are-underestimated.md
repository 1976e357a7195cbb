# Quotes for many classes with few rows each were too low

**Found by.** An independent model tester of the clients.

**Symptom.** With 100 Gaussian classes of 300 rows and 128 features, a quote was 35.4 (32.0 to 38.9) for a true 42.1.

**Cause.** Privacy noise leaves the surrogate 3 to 6 points below real training, and the row model then subtracts 2 to 10 more. The error grows with
`Covariates.logit_noise` and with the class count. At 300 rows a class it was -0.5, -1.1, -2.3, -4.9 and -5.9 for 10, 20, 30, 50 and 100 classes.
With 100 classes it was -16.7 at 100 rows, 0.9 at 1,000 rows, and -1.4 at 300 rows of 64 features.

**What was rejected.** A shift, because I could not measure the image sets with 100 classes. Extending the interval to `deliverable_gain`,
because the delivered model is tuned and has the reference set, so it can rightly beat the buyer's training.

**Fix.** `many_classes.py` widens the interval of accuracy and balanced accuracy by `logit_noise`, from 10 classes on and fully at 50. The
price cap does not use that width. The point estimate is still too low.

**Test.** `test_interval_holds_for_many_classes_with_few_rows_each`. Without the fix it misses by 0.7 half-widths.

**Cost.** In that test the half-width goes from about 5 to 11. On the corpus's two synthetic markets of 60 classes, the added width is
about 1 point or less, in quadrature. Image sets were not measured.

**Still open.** A weighted MLP with small `histogram` or `spherical` sellers can be 10 to 27 points too low, and 3 of 12 such intervals
missed. The expected failure is `test_gain_is_accurate_for_small_sellers_of_many_nonlinear_classes`.

The [gain of unlisted classes](narrow-small-clinic-interval-misses.md) later removed about half of that error. On four markets of each family, quotes went from 11 to 20 points too low to between 12 too low and 3 too high,
and all eight intervals hold. The test's `spherical` case passes, and a `histogram` case is now its expected failure.

That gain was then [removed from the prediction](unlisted-gain-overstates-absent-classes.md), and only raises the interval's upper end. Both cases are expected failures again, and `test_interval_holds_for_small_sellers_of_many_nonlinear_classes` checks their intervals.
