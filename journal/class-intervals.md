# Intervals for the classes' pooled gains

**Problem.** `class_gains` was a bare number for each class. If a small clinic held a class that its sketch omits, that number was about 50 points off.

**Data.** About 100 unsealed synthetic corpus markets, up to three of each layout, with three tasks and two mixes each: over 5,000 classes, against scikit-learn on the raw rows.
The mean absolute error is 6 points. It is 5 if the sketches show all of a class's rows, and 11 if they show almost none.

## Options

Each margin is a root sum of squares on the arcsine scale, fitted by the pinball loss. These are four-fold cross-validations by source. The interval score is the width plus 20 times the miss.

| Terms | Coverage | Width, points | Interval score |
| --- | --- | --- | --- |
| A constant | 89.6% | 27.2 | 41.3 |
| And the width of `gain_interval` | 90.2% | 28.5 | 40.0 |
| And the class's validation rows | 91.2% | 27.1 | 37.7 |
| And its unlisted share, and the size of its gain | 91.7% | 27.2 | 37.2 |
| **The same without the width of `gain_interval`** | 91.4% | 26.2 | 37.1 |

The last row used a few more markets, and the share in steps of a quarter. I had expected the quote's own interval to matter most. It adds nothing, and without it the margins do not depend on the task's metric.

A class whose interval is over 40 points wide gets no point estimate, which affects about a fifth of the classes. For `sensitivity` no class gets one: the estimate's recalls are those of the largest probability, not of the threshold.

## Held-out markets

On 28 markets and 1,472 classes, the intervals held 89.6% of the time. Twelve of the 14 layouts had 86% or more, `small_clinics` 82%, and its variant with 1,024 features **55%**.
There the estimate itself is too low for rare classes, by up to 75 points, also for classes that the sketch lists. Terms for the class's pooled rows, its rarity and a baseline near 0 each changed the
cross-validated interval score by under 0.4, so none was added. The cause is the estimate of small classes.

## Limits

- Errors of 50 to 70 points remain in a few classes with ordinary intervals. Under the layout `penalties`, a model with nearly the same terms covered only 53%.
- No real embedding, simulated quote or subgroup was scored. `group_gains` has no interval.
- The intervals are 26 points wide on average, so they show only large effects. The measured `delivered_class_gains` are the figures to buy by.
