# A column named `healthy` or `output_0` was read as the positive label's

**Found by** an independent model tester of [the check of a column's name](negative-score-column-is-inverted.md).

**How it showed.** The only column of `current_scores` held the probability of `benign` under another name, and the quote signed the inverted `current_score`.

**Cause.** Only the name was checked, and no list of words covers every synonym.

**Fix.** The values are checked too. A column whose name is no label is refused if its AUROC for the positive label is over two standard errors below 0.5.
Refusing every such name was rejected: `risk` and `xgb_v2` are ordinary.

**Test.** `test_column_that_is_lower_for_the_positive_label_needs_its_label`.

**Cost.** One sort of the scores. A model that is worse than chance, and about 2% of random ones, must name its column by the label. Within two standard errors of
chance the validation rows cannot tell the readings apart, and the column is the positive label's, as documented. So is an array without a name.
