# Intervals missed after wrong labels were appended to a small, wide table

**Found by** the calibration's report, once the corpus had more small clinics.

**How it showed.** On several such markets, under half of the logistic intervals held. The quotes were 10 to 50 points too high.

**Cause.** Training fits wrong labels more closely with few rows for each feature. The defects for appends had one weight for all sizes, fitted mostly on large or narrow tables.

**Fix.** Two [defects](../hidden-gains.md) scale them by the root of the features for each row. Over 102 synthetic markets with such an append, logistic coverage went from 87 to 92%.

**Still open.** On small clinics, 89% hold, and 86% for the two accuracies. Where the counts do not show the wrong labels, single quotes are still 20 to 45 points too high. Ten other forms of the defects did no better.

**Test.** `test_interval_holds_if_wrong_labels_are_appended_to_a_small_clinic`.

**Cost.** Until its next pilots, any append to a small table widens the interval: by 15% for logistic regression on the synthetic markets.
