# An MLP quote without a good pilot missed the nonlinear gain

**Found by.** The developers, while fixing [appended classes](appended-classes-missing-from-prediction.md).

**Symptom.** On classes with two modes, a seller without pilots was quoted 11.0 points (4.2 to 17.8) for a true 32.3. So was a small seller
with pilots: 3.9 (-2.2 to 9.9) for 23.6 at 2,000 rows of 96 features.

**Cause.** Without an MLP pilot, or with a very noisy one, the teacher is linear. But the sketch has a covariance for each class.

**What failed.**

- The free MLP's margin over the free logistic model. With 640 rows it was 2 points where the seller gave 22.
- Full covariances. Their noise left a margin of 7 to 9 points of those 22. Two or eight axes for each class give 14 to 17.
- Adding the whole margin. In the corpus the row model often has it already, so coverage without pilots fell from 232 to 214 of 270.

**Fix.** `estimation/nonlinear_gain.py` scores a quadratic classifier from the sketch on the validation rows, and adds the part of its margin
that the prediction lacks. A classifier that is cross-validated on those rows has no privacy noise, but says nothing about the seller's
labels, so it only widens the interval. On a seed that I had not used, and on 18 synthetic markets of the corpus, which the constants have seen:

| MLP quotes | Intervals that hold | MAE | Half-width |
|---|---|---|---|
| Two modes, no pilots | 0 → 23 of 24 | 14.6 → 5.2 | 6.5 → 11.7 |
| Two modes, appended classes | 15 → 18 of 18 | 5.3 → 4.0 | 10.5 → 10.3 |
| Gaussians and Fashion-MNIST, either | 42 → 42 of 42 | Unchanged | Unchanged |
| Corpus accuracy, no pilots | 232 → 246 of 270 | 3.2 → 3.2 | 6.3 → 7.2 |
| Corpus accuracy, with pilots | 255 → 258 of 270 | 1.3 → 1.3 | 3.6 → 3.7 |

**Test.** `tests/valuation/test_hidden_signal.py`.

**Cost.** Five Gaussian classifiers for a task's first such quote, and one for each further such seller. No price changed. If noise hides the
sketch's covariances, the prediction stays up to 18 points low, inside an interval of that half-width. After an append of new classes it can
stay 9 low, because a Gaussian is a poor model of two modes.

**A regression.** A later tester found small `imaging` sellers quoted 10 to 14 points too high: -10.1 for a true -23.7. Each had a negative
prediction before the correction, for other reasons than a linear teacher, and the right shift was 25 to 55% of the applied one. The shift now
falls to 35% between predicted gains of 0 and -5 points. The half-width is unchanged, so the interval covers no shift and the whole one.
`test_harmful_seller_is_not_quoted_the_whole_nonlinear_gain_of_its_sketch` checks that.

**A second regression.** Small sellers with noisy labels were [quoted too high](noisy-seller-credited-with-nonlinear-gain.md).
