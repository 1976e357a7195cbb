# Intervals miss for small clinics with rare classes and few features

**Found by** an independent model tester of the [terms for hidden gains](../hidden-gains.md#an-independent-check), in one process. **Open.**

**How it showed.** Clinics had 1,500 to 3,500 rows of ten classes, each with 0.65 times the rows of the previous one. On 128 Fashion-MNIST features, 15 of 27 logistic intervals
for balanced accuracy held, and the quotes were 9 points too low. On 64 or 128 Gaussian features, 3 of 15 held, and the quotes were 12 to 24 points too low. One was -10.7 for a true +13.0.
The results before those terms were about the same. On Fashion-MNIST, all intervals for accuracy and AUROC held.

**Probable cause.** No sketch lists the rarest classes. The terms for that are scaled by `hidden_signal`, which is small unless a table is wide. This was read from the code, and not tested.

**Fix.** None was tried. It needs such markets in the corpus, and a refit.

**Test.** `test_interval_holds_for_small_clinics_with_rare_classes_and_few_features` is an expected failure.
