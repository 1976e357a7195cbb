# The recall of a class that the seller lacks was overestimated

**Found by.** An independent model tester of the quotes, as a lead.

**Symptom.** On Fashion-MNIST, `class_gains` of classes that only the buyer has were 7 to 8 points too high on average, and up to 25. With
log-normal row scales they were 19 to 44 too high, and `predicted_gain` was -2.0 (-4.0 to 0.0) for a true -12.6. Gaussian rows had a bias of 1.

**Cause.** The surrogate's seller rows are Gaussian. Real outliers reach into the absent class's region, and push its boundary back. When I
replaced a Fashion-MNIST seller by Gaussian rows with its means and covariance, scikit-learn's recalls went from 43, 17 and 50 to 65, 43
and 59. The quote had 60, 39 and 60. So a sketch does not determine them.

**What failed.**

- A fixed share of `recall * (1 - recall)`. On eight synthetic corpus markets, a share of 0.25 raised the gain's MAE from 1.9 to 2.2.
- Moving that share to the other classes, so that the gain stays. The absent classes got most of it back: 9.2 became 7.4 on Fashion-MNIST.
- The fix below with a lower threshold and the full shift. The gain's MAE on `imaging` rose from 1.3 to 1.6.

**Fix.** Partial. `heavy_tails.py` measures how much the validation rows' distances from their class means vary, and assumes that the
sellers' rows are alike. Beyond the spread of the default family, it lowers the absent classes' recalls and the gain, and widens the interval.
These are 167 quotes on new seeds, for sellers that lack from one class to half of them:

| Rows | Quotes | Class bias | Class MAE | Gain MAE |
|---|---|---|---|---|
| Fashion-MNIST | 51 | 6.9 → 4.3 | 7.7 → 6.0 | 1.0 → 1.0 |
| `imaging` | 26 | 3.0 → 0.1 | 3.7 → 3.6 | 1.3 → 1.3 |
| `dermatology` | 30 | 1.7 → 1.7 | 3.2 → 3.2 | 1.0 → 1.0 |
| `modes` | 19 | 0.8 → 0.3 | 3.3 → 3.5 | 1.0 → 1.0 |
| `parts` | 25 | 0.6 → -1.3 | 2.6 → 3.4 | 1.2 → 1.2 |
| `factors` | 16 | 2.4 → 0.9 | 5.4 → 6.4 | 1.8 → 1.9 |

**Test.** `test_class_gains_allow_for_outliers_of_a_seller_that_lacks_the_classes`. Its mean error went from 28 points to 9.

**Cost.** Class errors on `parts` and `factors` are up to a point larger. No image set but Fashion-MNIST was measured.
