# Quotes were too high for sellers that lack the rare classes

**Found by** an independent model tester of the [fix for small clinics](narrow-small-clinic-interval-misses.md), on clusters. That fix caused it, and no release has it.

**How it showed.** Each of ten classes had 0.65 times the rows of the previous one, and a seller of 8,000 rows lacked the four rarest. For balanced accuracy, `predicted_gain` was 12 to 18 points too high,
and `class_gains` up to 50. One quote was +18.6 for a true -2.1.

**Cause.** A fast quote's prediction included the whole gain of the classes that no sketch lists, and `adjust_row_values` assigned most of it to those classes.
A seller without them has the same sketch as one with a few rows of each. Only a clinic with patients also releases a count of its stored records.

**Fix.** The gain raises only the interval's upper end. `estimator_version` starts with 13.

These are quotes of logistic tasks in one process, on six new markets, with buyers of 500 and 150 rows. Each cell has the code before the fix for small clinics, with that fix, and now. The last figure is of twelve markets.

| Seller | Class weights | Bias of `predicted_gain` | Mean of a quote's largest class error |
| --- | --- | --- | --- |
| 8,000 rows of 6 classes | No | +1.6, +13.0, +2.2 | 10, 33, 10 |
| | Yes | +6.2, +17.1, +7.3 | 35, 55, 36 |
| 2,500 rows of 7 classes | No | -1.1, +12.4, -0.9 | 29, 38, 31 |
| | Yes | +1.8, +10.9, +1.9 | 35, 43, 36 |
| 2,500 rows of all classes | No | -13.8, +0.3, **-13.6** | 53, 24, **53** |
| | Yes | -9.5, -0.1, **-10.0** | 28, 16, **30** |

All 128 compared fast quotes kept their interval and price. With equal class sizes and every class listed, no fast or simulated figure changed.
A simulated quote reads the fast prediction, so its bias for the first seller fell from +4.1 to +0.4. All 48 simulated intervals held, and so did all 48 fast ones of the last seller.

**Tests.** `test_gains_are_accurate_for_a_seller_that_lacks_the_rare_classes`. `test_unlisted_classes_raise_only_the_upper_end_of_the_interval` replaces the test that required the higher prediction.

**Cost, and still open.** A small clinic that holds the unlisted classes is again quoted too low, within its interval. So are [small sellers of many classes](many-small-classes-are-underestimated.md).
No value of such a class's `class_gains` is right for both kinds of seller: the table shows both attempts. Omitting the figure would also remove the accurate ones of large sellers, and `class_gains` has no field for a reason.
The expected failure is `test_class_gains_are_accurate_for_a_small_clinic_that_holds_unlisted_classes`.
