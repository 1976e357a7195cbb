# A dense reference class allowed copies of any row with its label

**Found by** an independent model tester of the [fix for repeated rows](class-gains-omit-repeated-rows.md), in one process. **Reduced.**

**How it showed.** On 8 features of Fashion-MNIST, seven subgroups each had 112 easy rows, and 2, 4, 8, 16, 32 and 64 copies of six uncertain rows.
With the label of the densest class, all seven figures were stated. For 38 of the 42 rows, they showed correctly whether the unsold model predicts that label. With another label, or 64 features, all were withheld.

**Cause.** The allowance for copies depended only on a row's label, which the buyer chooses. At a reference share of one half, it had no limit.

**Fix.** A row's allowance is also at most the share of its class's reference rows within three times a near copy's squared distance.
Of 400 honest classes with 4 to 32 features and one to eight cameras, 6 are withheld with and without this limit. Twice the distance withheld 9, and once the distance 66.

**What remains.** Four of those seven figures are still stated, because their heaviest rows lie near the dense region. Without any allowance, 3, 6, 7 and 8 copies gave 28 of 28 correct answers at best.
Copies with a jitter were [never detected](../pricing.md#what-quotes-leak), so only the quota of tasks bounds the total.

**Test.** `test_copies_outside_the_dense_region_of_their_class_are_withheld`. `test_exact_copies_inside_the_dense_region_of_their_class_are_withheld` is an expected failure.

**Cost.** Preparing a task compares each validation row of a dense class with up to 512 reference rows. Not timed. With another site's reference set, a later tester counted 15 withheld figures for 160 honest classes, against 9 before, and on a cluster 8 of 30 against 7.
