# Quotes missed the signal in features that are constant in the reference set

**Found by.** An independent model tester of the estimates, as a lead.

**Symptom.** With 12 informative features zeroed in the reference set of Fashion-MNIST, a logistic quote was 1.4 points (-0.6 to 3.4)
for a true 18.4. Gaussians missed by up to 9.5 half-widths. Uninformative features made no difference.

**Cause.** The public transform gives such a feature no weight, also in the residuals, so no sketch or pilot has it. Real training does.

**Fix.** `estimation/ignored_features.py` cross-validates a linear classifier on the validation rows, with and without up to 128 of those
features. A seller's records may have that signal or not, so the prediction gets 70% of it, and the interval spans both cases. On another seed, 24 of 24
intervals held, for 4 or 12 features, both models, and sellers with and without the signal.

**Test.** `test_interval_holds_with_features_that_are_constant_in_the_reference_set`.

**Cost.** Such an interval is up to ±19 points. Other tasks and all prices are unchanged: a delivered model cannot learn those features from a seller.

**A second fix.** A later tester found a harmful seller quoted 2.9 points for a true -2.0. In its 40 quotes, the correction changed no price. A smaller
share is worse on them: at 70%, 50%, 35% and 0, the MAE is 4.6, 5.2, 6.0 and 8.5 points, and 8, 10, 15 and 22 signs are wrong. But the sketch does show
whether the labels are right in the other features, and wrong labels are wrong for all. So the correction is multiplied by the labels' purity, and the interval's
term stays. `test_random_labels_are_quoted_a_loss_despite_constant_reference_features` shows it. I did not repeat those 40 quotes.
