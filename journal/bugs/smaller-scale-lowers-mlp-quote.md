# A seller with a smaller feature scale has too low an MLP quote

**The interval is fixed. The predicted gain is still too low.**

**Found by** an independent model tester of purchases.

**Symptom.** Two correctly labelled sellers of 5,000 rows, 64 features and 12 bimodal classes had all features multiplied by 0.6 and 0.7.

| Factor | True gain | Without pilots | With pilots |
|---|---|---|---|
| 0.6 | 31.5 | -2.3 (-25.5 to 20.8) | 17.0 (8.0 to 26.0) |
| 0.7 | 32.3 | 1.5 (-21.0 to 24.0) | 19.2 (10.4 to 28.1) |

Unscaled and without pilots, the first is quoted 22.1 (10.4 to 33.8).

**Cause.** `denoise_moments` shrinks a covariance's deviation from the prior, whose scale is the market's. At a factor of 0.6 the remaining noise is as large as the
seller's variances: 8% of the eigenvalues fall to `MIN_VARIANCE`, against none when unscaled. A nearly noise-free sketch of the same rows is quoted 32.3.

**What failed.** Rescaling the prior to the sketch's trace raised the first quote to 18.1 without pilots, but only to 19.4 (10.6 to 28.2) with them. It also rewards scaling.
With half of the labels shuffled, the price was 10,000 cents unscaled and 16,000 at 0.6. Random labels at 0.3 were quoted -12.4 (-36.5 to 11.7) for a true -40.

**Fix.** `estimate_interval_extensions` compares the sketch's within-class variance, plus two deviations of its noise, with that of the clipped validation rows.
Below a ratio of 0.8, and fully at 0.5, it raises the upper end by 1.25 times the margin of the free model or a quadratic classifier over the prediction,
times the seller's loss share and label purity. No predicted gain or price changes. On a real cluster the first seller's interval went from 8.3 to 26.0, to 7.6 to 43.2.
On [held-out markets](mlp-interval-misses-for-noisy-labels.md), the accuracy and balanced accuracy intervals of correctly labelled, scaled sellers of bimodal classes held in 59 of 64 quotes, against 49.

**Cost.** Intervals of correctly labelled, scaled sellers are a fifth wider. 2% of the quotes of unscaled sellers also get an upper extension.

**Test.** `test_mlp_interval_holds_for_a_seller_with_a_smaller_feature_scale` and `tests/valuation/test_interval_extensions.py`.
`test_mlp_gain_is_accurate_for_a_seller_with_a_smaller_feature_scale` is an expected failure.

## Two further attempts

Both read the quadratic classifier's advantage on the validation rows, as far as the prediction lacks it, times the seller's variance deficit. Neither was kept.

**A term of the prediction,** also times the labels' purity, and with the weight 1. On three new `bimodal` populations at 0.6 and 0.75 times the scale:

| Seller | Error before | Error after |
|---|---|---|
| Correct labels, with pilots | -10 to -13 | -3 to -4 |
| Correct labels, without pilots | -25 to -32 | -17 to -23 |
| 30% shuffled labels, with pilots | -1 to -3 | +4 to +6 |

On the 22 synthetic `small_scales` markets, the MAE of `bimodal` sellers without pilots fell from 7.2 to 6.2, and the other groups' stayed within 0.1. So it mostly moves the error to mislabelled sellers.
A real seller with one camera also has a variance deficit against a buyer with three. Those markets' embeddings were not at hand, so the term's effect on them is unknown.

**A defect for sellers without an MLP pilot,** fitted beside the shipped weights. On 56 markets, 22 of them `small_scales`, its weight at the upper end was 1.15, and 0.14 without the `bimodal` family.
On 116 markets of 16 layouts it was 0.20, which changed neither the coverage nor the width of `small_scales`.
