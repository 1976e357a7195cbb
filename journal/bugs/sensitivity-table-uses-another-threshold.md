# A sensitivity quote's class table used another threshold

**Found by** an independent model tester of the console.

**How it showed.** A quote rose from 50.6 to 57.6 and warned that malignant cases get worse. The delivered `predict` found 25% of the melanomas, against 42% at the purchased specificity.

**Cause.** The metric thresholds the positive class's odds, but the class table and `predict` took the largest probability.

**Fix.** The delivered positive intercept is shifted until `predict` has the task's specificity, and the table compares both models there. With two labels that is exact. With more, a plain scikit-learn classifier
cannot threshold one probability, so the largest other logit stands in for their sum. A classifier of our own would be exact, but would not unpickle without this package.

**Tests.** `tests/models/test_operating_point.py`, and `test_sensitivity_of_label_groups_is_quoted_and_delivered`.

**Cost.** Such a model's probabilities are no longer calibrated.
