# An append with noisier features was taken for wrong labels

**Found by.** An independent model tester of the estimator's fixes.

**Symptom.** A clinic with 12,000 Fashion-MNIST rows appended 18,000 correctly labelled rows whose variance was half noise. Until its pilots
ended, an MLP was quoted 12.4 points (9.0 to 15.8) for a true 16.8. Release 0.2.0 was within 0.8.

**Cause.** The tests for [random](relabelled-append-missing-from-prediction.md) and [merged](merged-labels-in-an-append.md) labels read the class
means and the average variance. Feature noise changes both as wrong labels do.

**Fix.** `market/feature_noise.py` reads the variance along each class's own mean. If the means contract by `c`, random labels give
`c W + (1 - c) T + c (1 - c) B`, where `W` and `T` are the variances within the class and of all rows, and `B` is the squared mean. Feature noise gives at most
`c² W + (1 - c²) T`. If one contraction explains the shifts, and the variance is significantly nearer to the latter, neither test counts wrong labels.
On nine sources, which also set the thresholds, it recognized 158 of 180 noisy appends, and excused 0 of 450 with random, shifted, merged or swapped labels.
The tester's first quotes are now within 0.5 points.

**What failed.** Looser thresholds excused flipped labels in an imbalanced binary table, and an append with 60% shifted labels.

**Test.** `test_append_with_noisier_features_has_no_wrong_labels`.

**Cost.** An append that keeps under a quarter of the means' spread, or slight noise in small classes, still counts as wrong labels.
One with both noisier features and some random labels can count as correct until its pilots end, as in 0.2.0.
