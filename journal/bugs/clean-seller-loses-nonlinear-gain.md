# A correctly labelled seller without pilots lost its nonlinear gain

**Found by** an independent model tester of purchases, as a regression from [the correction for noisy tables](noisy-seller-credited-with-nonlinear-gain.md).

**Symptom.** A seller of 5,000 correctly labelled rows, with class means at half of the buyer's, had an MLP quote of 3 points (-10 to 16) for a true 30.
Before that correction it was 18 (5 to 31).

**Cause.** The correction took label purity from `measure_purity`, a ratio of margins between class means. Closer means lower it as wrong labels do.

**Fix.** The correction is reverted. Keeping it with a wider interval was not tried: that would leave the prediction 25 points too low.

**Test.** `test_mlp_interval_holds_for_a_correctly_labelled_seller_with_closer_class_means`.

**Cost.** Small noisy tables without pilots are credited with the whole nonlinear gain again. The correction had lowered their MAE by 1.4 to 2.8 points.
Its test is split with the same limits: the case of a strong penalty passes, and that of a weak one is an expected failure.
