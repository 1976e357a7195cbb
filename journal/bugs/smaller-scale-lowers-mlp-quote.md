# A seller with a smaller feature scale has too low an MLP quote

**Open.** No fix was tried, for lack of time.

**Found by** an independent model tester of purchases.

**Symptom.** Two correctly labelled sellers of 5,000 rows, 64 features and 12 bimodal classes had all features multiplied by 0.6 and 0.7.

| Factor | True gain | Without pilots | With pilots |
|---|---|---|---|
| 0.6 | 31.5 | -2.3 (-25.5 to 20.8) | 17.0 (8.0 to 26.0) |
| 0.7 | 32.3 | 1.5 (-21.0 to 24.0) | 19.2 (10.4 to 28.1) |

Unscaled and without pilots, the first is quoted 22.1 (10.4 to 33.8).

**Cause.** Not located. It is not [the reverted correction](clean-seller-loses-nonlinear-gain.md).

**Test.** `test_mlp_interval_holds_for_a_seller_with_a_smaller_feature_scale` is an expected failure.
