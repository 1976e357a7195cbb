# Partial AUROC and average precision

## Problem

ISIC 2024 has 393 malignant images among 401,059, and is scored by the area under the ROC curve above 80% sensitivity. No metric measured that, or precision.

Every other metric here is a weighted mean of one value for each validation row, and the estimator, the breakdown and the intervals read those values.
Neither new metric is such a mean: a positive row also moves the threshold, or the precision, of the others.

## Decisions

| Question | Choice | Alternative, which was not built |
| --- | --- | --- |
| The scale of `partial_auroc` | A percentage of its maximum of 0.2, so 85 points are an ISIC score of 0.17, and a constant model has 10 | ISIC's own 0 to 0.2. Tariffs, reserves and targets are in points of a metric that ends at 100, so a point would mean five times as much |
| A positive row's value | The metric plus the row's influence on it. The mean is the metric exactly, but a value can be outside [0, 1] | The row's own term of the sum: its precision, or its specificity if it is in the lowest fifth |
| Ties | The ROC curve is diagonal across them, and a precision counts all tied rows, as in scikit-learn | |

`tests/models/test_detection_metrics.py` compares both scores with scikit-learn's curves, to 0.001 points, for distinct, tied and constant scores.

Both kinds of row value have the same mean, but only the influences predict its error. These standard errors, in points, were measured later, on 400 draws of
that test's normal scores with 2,700 negative rows and another seed:

| Metric | Positive rows | Observed | From the influences | From each row's own term |
| --- | --- | --- | --- | --- |
| Partial AUROC | 60 | 6.8 | 6.4 | 17.5 |
| Partial AUROC | 300 | 3.1 | 3.0 | 7.8 |
| Average precision | 60 | 6.2 | 5.3 | 3.3 |
| Average precision | 300 | 2.7 | 2.2 | 1.4 |

## What failed

Only positive rows got a value, so every predicted error above is too small. The test allows 20%, and passed. On real embeddings the delivered partial AUROC's interval
then held in 14 of 20 purchases. [The score's interval](score-interval.md#partial-auroc-and-average-precision) now counts the negative rows too.

[A market of ISIC 2024's shape](stored-counts.md#a-market-of-isic-2024s-shape) has the first quotes and deliveries for both metrics.
