# With class weights, intervals lay above the gain of a seller without the rare classes

**Found by** an independent model tester of the estimates, on clusters. 0.4.0 has it too. **Quotes and exact ranking entries are fixed. Approximate entries still miss.**

**How it showed.** The task was logistic regression with balanced class weights, for balanced accuracy. For sellers of 8,000 to 12,000 rows without the three or four rarest of ten classes, 77% of the fast intervals held.

**Cause.** The estimate assumes that a seller probably has a few rows of each unlisted class, and the free model stands for them. With class weights, those rows decide the class's recall.
Real training had only the buyer's rows, and the lower end did not allow for that. With no unlisted rows assumed, the bias for these sellers was +0.7 points instead of +6.4.

**Fix.** `include_class_absence` repeats such a final estimate without unlisted rows, and takes the lower of the two lower ends. No constant was fitted. The prediction stays, since the assumption is right for a small clinic that holds the classes.

These are the intervals that held, and their mean width, on twelve markets in one process, with three buyers each:

| Seller | Before | Lower end less `unlisted_gain`, not kept | The fix |
| --- | --- | --- | --- |
| 8,000 or 12,000 rows, without rare classes | 53 of 72, 29.3 | 66, 37.9 | 71, 32.4 |
| 2,500 rows, without them | 34 of 36, 38.7 | 35, 48.0 | 36, 41.2 |
| 2,500 rows of all classes | 36 of 36, 39.5 | 36, 49.0 | 36, 42.1 |

On ten new markets, all 80 weighted fast intervals held, and all 20 simulated ones. Of 80 compared fast quotes, none changed its gain, `class_gains` or price. Without class weights, or with every class listed, no interval changed.

**Test.** `test_weighted_interval_holds_for_a_seller_that_lacks_the_rare_classes`.

**Cost.** The widths above, and a second call of `measure_mix` for each such final estimate. A simulated quote reads the fast width: two of ten were 1 to 2 points wider.

**Still open.** An approximate ranking entry has the screening interval, which held for 33 of 40 of the large sellers in the new markets. That interval's lower end also decides offers, so it was left unchanged.
A separate one would need a second screening of every ranked seller, which was not tried. The expected failure is `test_weighted_approximate_ranking_interval_holds_for_a_seller_without_rare_classes`.
