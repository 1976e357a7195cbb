# A small, noisy seller without pilots was credited with the whole nonlinear gain

**Open.** The fix below was reverted, because it [lowered the quotes of correctly labelled sellers](clean-seller-loses-nonlinear-gain.md).

**Found by.** An independent model tester of the estimates, as a regression from [an earlier fix](sketch-hides-nonlinear-gain.md).

**Symptom.** A `histogram` seller of 10,139 rows with 24% wrong labels was quoted 12 to 17 points for a true 6. Before that fix it was 4 to 6.

**Cause.** Wrong labels barely harm a quadratic classifier from the sketch. An MLP overfits them if the table is small for its number of weights.

**What failed.** Each of these made some group of quotes worse:

- A limit on the row count that ignores the width. Noisy tables of 12,000 rows and 32 features do give the whole gain: their error rose from 2.1 to 2.7 points.
- Ignoring `l2_penalty`. At 30 the MLP does not overfit, and the error rose from 3.7 to 7.8.
- Correcting sellers with a noisy MLP pilot too. That helped on two families, but on `imaging` the error rose from 3.0 to 3.5.

**Reverted fix.** `correct_overfitted_labels` reduced the shift by the product of three shares: for a label purity under 0.8, for under 2.8 rows a weight of the hidden
layer, and for a penalty under 8. The half-width is unchanged. I compared 8,120 MLP quotes in one process, on the same evidence, over four metrics: the
tester's 75 markets and 128 new ones. 382 changed by more than 0.1 points, all without pilots:

| Changed quotes | Count | MAE | Intervals that hold |
|---|---|---|---|
| The tester's markets | 39 | 8.0 → 5.2 | 31 → 37 |
| Two modes, 25 to 50% random labels | 202 | 7.7 → 5.1 | 161 → 173 |
| New `histogram` markets | 120 | 7.1 → 5.7 | 112 → 116 |
| New `imaging` and `dermatology` markets | 21 | 5.4 → 3.9 | 21 → 21 |

No family, metric or model got worse, and no price changed. Correctly labelled classes of two modes, which the earlier fix was for, are unchanged. The constants were chosen on
these markets, so the table is optimistic. The tester's seller was 2 to 3 points too high in six draws of the noise, and is 7 to 13 without the fix.

**Test.** `test_small_noisy_table_is_not_quoted_the_nonlinear_gain_under_a_weak_penalty` is an expected failure: its quote is 15.5 points too high.

**Open even with that fix.** The prediction for such a table is often too high before any shift, also with pilots. For 3,000 rows of two classes with half of the labels
shuffled, the interval started 4 to 6 points above the true gain; it has [since been extended](mlp-interval-misses-for-noisy-labels.md). Undoing the earlier fix would not help there, and its bug was worse: on the tester's markets, MLP quotes without
pilots had an error of 4.5 points instead of 3.8, and 86% coverage instead of 94%.
