# The interval of the delivered score

## Problem

The 90% interval held on 84% of 173 purchases: 59% for blood cells, and 70% for CIFAR-100.
Those purchases had only ten pairs of validation and test sets, so one unlucky pair decided half of an image set's figure.
Each task now divides these rows anew. The unchanged interval then held on 95% of 148 purchases for blood cells, but three faults remained.

## Causes

The tuning set has 834 purchases without training jobs: blood cells, Fashion-MNIST, a binary form of each, GTSRB and CIFAR-100.

| Case | Held before | After | Cause and change |
| --- | --- | --- | --- |
| CIFAR-100, AUROC | 55% of 56 | 80% | Every miss was above the interval. The optimism counted an intercept for each class, which hardly changes ranks: it was 0.36 points, and the real drop 0.00. For ranking metrics it now omits them, which gives 0.05 |
| Binary, sensitivity at a specificity of 0.95 or 0.99 | 66% of 44 | 93% | A factor of 1.6 stood for the threshold's error, which depends on the number of negatives and the ROC curve's slope. It is now read from that curve, at the ends of the specificity's interval |
| A validation score of 100 | No width | | Wald's interval became Wilson's, for the row count of a proportion with the metric's variance |

The intercepts cancel in a margin, so the list price of a mix is the same. Three smaller changes were measured only together with these:
a class's variance is shrunk towards that around the score and not around 100; the distillation allowance widens the interval, because
students lost 0.05 points of CIFAR-100's AUROC where it deducted 0.8; and both ends are rounded outwards.

## Options

| On the tuning set | Coverage | Mean half-width |
| --- | --- | --- |
| Before: Wald, 1.9 standard errors | 91% | 4.3 |
| **Wilson, 1.645 standard errors** | 93% | 3.6 |
| Wilson, 1.9 standard errors | 96% | 4.0 |

These figures add the distillation allowance to both ends in quadrature. The product adds all of it to the upper end, which is then that of the undistilled model.
Taking the rows' deviation from the fused model instead of the free one moved each metric's optimism by under 0.1 points, and was dropped.
The first guess, too little optimism from stacking, was wrong: most misses were above. Clustered rows were not tested, because each image has one view here.

For CIFAR-100's sensitivity, which has few positives, the score dropped by 4.3 points on new rows, and the optimism is now 1.0. A likely cause is
that only favorable validation sets give a sale. The interval still held on 95% of 39.

## On other markets

The [published figures](../docs/measurements/deliveries.md#measured-coverage) are for two new seeds. With an unfinished third, there were 338 purchases.
The old interval held on 93% of them and the new one on 94%, at a mean width of 8.7 and 6.9 points. So most of the earlier 84% was the measurement's own noise.
CIFAR-100 rose from 81% to 97% of 32, and the lowest set was binary CIFAR-10, with 86% and 85% of 59.
Subgroup intervals, which did not change, held on 94% of 1,198, but for sensitivity on 82% of 118. They used the factor of 1.6, as did `deliverable_interval`.

## The threshold of sensitivity

The benchmark has only a specificity of 0.95, which hid a larger fault. I fixed three scikit-learn models for each image set (logistic on 6,000 rows as
the delivered one; logistic or a forest on 500 as the current one), and drew 60 to 150 pairs of validation and test sets for each specificity.
Nothing is fitted on the validation rows, so this measures the sampling error alone.

| Coverage, percent, at a specificity of | 0.8 | 0.95 | 0.99 | 0.999 |
| --- | --- | --- | --- | --- |
| Subgroups, three binary tasks not used for the choice: factor of 1.6 | 84-95 | 71-90 | 45-69 | 20-55 |
| **Equal shift in log odds** | 89-98 | 93-100 | 94-99 | 88-100 |
| `deliverable_interval`, all seven tasks: factor of 1.6 | 90 | 80 | 65 | 54 |
| **Equal shift in log odds** | 95 | 97 | 96 | 96 |
| Score, all seven tasks: the empirical ROC curve within Wilson's interval of the specificity | 93 | 92 | 90 | 68 |
| **Equal shift in log odds** | 93 | 95 | 97 | 96 |

The threshold's error depends on the negative rows above it, and the factor counted positive rows. The empirical curve ends at the highest negative row, so it
fails once that is the threshold. A binormal curve has too light tails: its subgroup coverage was 72 to 93% at 0.999. One function now serves all three intervals,
and reads nothing of the unsold model but its score. The score's interval became wider: 17 points for 13 at 0.95, and 28 for 20 at 0.99.
One of the 24 subgroup cells that guided the choice stayed low: MedNIST with a forest at 0.99, 79%.

## Partial AUROC and average precision

The score's interval for `partial_auroc` held in 14 of 20 purchases on real embeddings. Fixed models with normal, mislabelled or heavy-tailed scores showed three causes,
on 200 pairs of 3,000 rows for each of nine distributions. A cell has the range of the coverage over them, in percent.

| Positive rows of 3,000 | 15 | 70 | 300 | 1,500 | 2,700 |
| --- | --- | --- | --- | --- | --- |
| Partial AUROC, before | 66-98 | 68-98 | 84-98 | 79-94 | 47-90 |
| After | 80-100 | 84-100 | 86-100 | 88-100 | 88-97 |
| Average precision, before | 82-92 | 81-96 | 78-98 | 64-100 | 40-100 |
| After | 82-92 | 86-98 | 86-98 | 90-100 | 90-100 |

- Only positive rows had a weight, so the negative rows' sampling error was missing. Their influences now add to the variance of the score and of the gain.
- Average precision also varies with the share of positive rows. Without that term it held only 84 to 88% of the time for weak models.
- Wilson's interval allows for one further wrong row, and gave it the weight of one positive row. Partial AUROC reads a fifth of them, so that row weighs five times as much.

The last change makes intervals wide for few positives: 28 points for a nearly perfect score on 70, against 7. No sample of 70 excludes 4% of undetectable positives, which would cost 20 points.

On new seeds of four real sets, the partial AUROC's interval then held in all 39 purchases, and that of average precision in 41 of 44.

## The earlier published figures

These are from seeds 21 and 22 with mild cameras, four metrics and an earlier allowance for the threshold of sensitivity.

| Embeddings | Classes | Subgroups | Score |
| --- | --- | --- | --- |
| Blood cells | 96% of 304, 18.5 | 94% of 126, 13.6 | 92% of 38, 6.9 |
| CIFAR-100 | 92% of 740, 40.5 | 91% of 104, 11.9 | 97% of 32, 8.6 |
| GTSRB | 92% of 741, 32.2 | 96% of 116, 15.3 | 97% of 37, 8.5 |
| CIFAR-10 | 96% of 470, 20.6 | 95% of 150, 12.0 | 98% of 47, 6.7 |
| CIFAR-10, classes 3, 4 and 8 against the rest | 97% of 90, 8.7 | 86% of 180, 14.1 | 91% of 45, 7.8 |
| MedNIST | 97% of 150, 8.7 | 99% of 94, 7.6 | 100% of 25, 1.7 |
| Plankton, 100 largest classes | 98% of 560, 40.0 | 95% of 84, 17.0 | 100% of 28, 12.6 |
| All | 95% of 3,055, 30.7 | 93% of 854, 13.1 | 96% of 252, 7.6 |
