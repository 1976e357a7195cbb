# The correction for memorized classes made other weighted MLP quotes worse

**Found by.** An independent model tester of the quotes. It was a regression from the
[fix for one rare class](rare-class-is-misestimated.md#mlps-with-balanced-class-weights).

**Symptom.** On the default family, an MLP of 256 units with `class_weight="balanced"` was quoted 20.3 (10.6 to 30.0) for a true
balanced accuracy gain of 31.5. With 5% positives and 150,000 rows, accuracy was 3 to 9 points too high. I then found that binary tasks
whose positives no seller lists had become up to 18 points worse for balanced accuracy.

**Cause.** The correction replaced the prediction by the surrogate's score with weaker weights, wherever the surrogate's errors
involved rare classes. It so took over the surrogate's own errors, which the row model had corrected. On a long-tailed task the
surrogate is 8 points too low, and for an unlisted class it may never predict the class.

**What failed.** One full shift for both metrics, with a new exponent: for accuracy the surrogate is a good target, but for balanced
accuracy the truth lies between it and the prediction. For an unlisted class, the balanced error ranges from -27 to 26 points, and no
shift reduced it without making other quotes worse, so those quotes mostly get a wider interval.

**Fix.** `_correct_class_weights` moves a score only in the direction of memorization. The strength grows with the smallest class's
rarity and the network's capacity, and falls if a second class is rare. The interval widens by a share of the whole gap, shifted or not.

I fitted the shifts on 111 random in-process markets, with a penalty on each quote that became worse than without a correction. The
table has 104 other markets, of which 74 also informed the half-width. They are Gaussians with 2 to 12 classes, Fashion-MNIST and the
built-in families, with 5,000 to 150,000 rows at one or three sellers, 32 to 256 units, and `l2_penalty` 0.2 to 5. The truth is one
scikit-learn run. Each cell has the values without a correction, with the first one, and with this one.

| Metric | Tasks | Quotes | MAE | Intervals that hold | Half-width |
|---|---|---|---|---|---|
| Accuracy | All | 196 | 4.7, 2.6, 2.5 | 131, 170, 189 | 5.6, 6.1, 6.9 |
| Accuracy | `dermatology`, `imaging` | 24 | 3.9, 2.6, 3.4 | 21, 24, 24 | 7.4, 7.7, 9.0 |
| Accuracy | Binary, 100,000 rows or more | 24 | 3.1, 2.1, 1.2 | 18, 21, 24 | 4.3, 5.4, 5.4 |
| Balanced accuracy | All | 196 | 5.5, 4.4, 4.4 | 125, 160, 177 | 6.3, 7.0, 8.9 |
| Balanced accuracy | `dermatology`, `imaging` | 24 | 2.4, 5.6, 2.4 | 23, 19, 24 | 7.8, 7.9, 10.4 |
| Balanced accuracy | Binary, smaller | 44 | 6.5, 3.9, 3.8 | 21, 34, 36 | 6.2, 7.3, 8.3 |
| Balanced accuracy | Rarest class unlisted | 32 | 8.3, 4.6, 7.4 | 19, 27, 31 | 7.3, 9.2, 13.4 |

Of the 392 quotes, 6 are more than 2 points worse than without a correction, by at most 7.5. The first correction had 47. No interval
misses that holds without a correction.

**Test.** `test_memorization_correction_does_not_increase_the_error`. Both cases fail with the first correction.

**Cost.** Wider intervals. The first correction's own case, 2% positives, is 4 to 6 points too high, inside its interval, and 13 without
a correction. Balanced accuracy with an unlisted class is 5 points too high on average.
