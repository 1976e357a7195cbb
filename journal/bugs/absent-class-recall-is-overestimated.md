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

## A second fit for the absent classes

The surrogate's 4,096 rows miss the outermost of a seller's, even if those are Gaussian. `absent_recalls.py` draws up to 24,000 rows from the sketches,
scales each by the norm of a validation row of its class, and fits the task's logistic model. Only the absent classes' `class_gains` read it, so no prediction or price changes.
These are root mean square errors in points, on six new markets each:

| Rows | Before | After |
|---|---|---|
| Gaussian | 6.0 | 3.8 |
| Log-normal row scales of 0.2; of 0.4 | 12.0; 16.9 | 3.0; 5.1 |
| `dermatology`; `histogram`; `imaging` | 3.5; 3.7; 6.8 | 3.2; 2.5; 5.1 |
| Fashion-MNIST | 11.0 | 10.4 |

**What failed.** Scaling all classes back to `predicted_gain` restored nearly all of the error, because that gain is itself up to 4.6 points too high here. Taking every class from this fit made the others worse on three sources.
Fashion-MNIST's outliers have directions, not only norms: with the seller's exact covariance, four other markets still had an error of 5.9.

**Still open.** That error, and MLPs, class weights, features that the projection drops, and tasks of over about 2,700 weights or 12,000 training rows, which get no such fit.
With only 5,000 drawn rows, two `spherical` markets went from 8.5 to 11.4 points.
`test_the_interval_holds_for_a_buyer_that_lacks_classes` concerns `predicted_gain`, which is unchanged.

**Test.** The limit of the test above went from 18 to 8 points. Its error is 3.7 to 4.5 under three BLAS kernels.
An independent model tester found two cases that miss 5 points by far, which `test_gains_are_accurate_for_a_seller_with_outliers_that_lacks_classes` marks as strict expected failures:

| Case | Class error | `predicted_gain` and its interval | True gain |
|---|---|---|---|
| 3% of the rows lie around another class's mean | 21 | -6.3 (-10.0 to -3.8) | -20.0 |
| Log-normal row scales, with balanced class weights | 22.5 | -10.3 (-17.3 to -3.7) | +1.2 |

An MLP's class error was 12.7. With row scales of 0.7, the class error was 0.9, but the true gain of -29.3 was 5 points below the interval. No fix was tried.

**Cost.** A task's first quote of such a mix takes about 0.1 s longer at 64 features. Its `class_gains` no longer average to `predicted_gain`.

## Class weights

**Cause.** `correct_absent_recalls` also ran for balanced class weights. Those give the buyer's few rows as much weight as a seller's class, so outliers take little recall. The correction was then most of the error.

**Fix.** A final estimate of such a task gets no correction, and the second fit now supports class weights. These are new seeds, six markets a row, with sellers that lack two or four of eight classes. Each cell is before → after.

| Rows | Model | Gain MAE | Intervals that hold | Width | Class error |
|---|---|---|---|---|---|
| Log-normal row scales of 0.25 to 0.7 | Logistic | 3.8 → 1.1 | 3 → 6 | 8.7 → 5.5 | 11.5 → 1.5 |
| | MLP | 5.5 → 1.5 | 6 → 6 | 18.0 → 14.4 | 16.1 → 3.0 |
| Fashion-MNIST | Logistic | 2.1 → 1.5 | 5 → 5 | 8.1 → 6.7 | 5.0 → **5.5** |
| | MLP | 2.2 → 2.0 | 6 → 6 | 18.4 → 17.5 | 4.7 → **6.0** |
| `parts` | Logistic | 1.2 → 0.7 | 6 → 6 | 7.0 → 5.8 | 3.3 → 1.5 |
| `factors` | Logistic | 1.0 → 1.0 | 5 → 5 | 7.6 → 7.6 | 1.6 → 1.3 |

On the six earlier seeds of the first row, 2 and then 4 intervals held. The change affects 46 weighted estimates of the synthetic `missing_classes` and `rare_positives` markets. Their coverage stayed, and their MAE fell by 0.3 to 0.5.

**Test.** The case `class_weights` of `test_gains_are_accurate_for_a_seller_with_outliers_that_lacks_classes`.

**Cost.** Class errors on Fashion-MNIST are up to 1.3 points larger. Weighted logistic quotes of such mixes now take the second fit's 0.1 s. Screening keeps the correction, so that no price changes, and a ranking's gain is as low as before.

## An attempt for directed outliers

The second fit's rows took their position in the span of the class means from validation rows of their class, and only the rest from the sketch. These are class errors without class weights, on six markets each:

| Rows | Shipped | All rows so | Half of them |
|---|---|---|---|
| 3% around another class's mean | 22.4 | 12.2 | 13.6 |
| Fashion-MNIST | 7.8 | 4.8 | 4.1 |
| Gaussian | 3.2 | 5.9 | 4.0 |
| Log-normal row scales | 5.0 | 11.3 | 7.5 |
| `dermatology`; `histogram` | 4.3; 3.1 | 6.4; 6.0 | 5.7; 4.8 |

That fit's own gain was 3.4 points off for the directed outliers, against 14.8 for `predicted_gain`, but over 4 on `dermatology` and `histogram`, against at most 1.
It was not kept: four of six sources got worse, and the test's case still failed.
