# The AUROC of uploaded probabilities was too low

**Found by** an independent model tester of purchases.

**How it showed.** For one column of probabilities, many of them below 1e-16, `current_score` was about 2 points below `roc_auc_score`.

**Cause.** The other label's column is 1 less the first, which is exactly 1 for those rows, and AUROC is the mean over both columns. `predict_proba` loses the same order.
A detection metric read the tied column if the uploaded one was that of the negative label.

**Fix.** If two classes' probabilities sum to 1, the exchange ranks both by the smaller one. So the fix also covers earlier SDKs and stored tasks.
Breaking every tie by the other columns' sum was rejected: its rounding would break true ties, such as those of a forest's votes.

**Test.** `test_one_column_of_tiny_probabilities_ranks_the_rows_for_both_labels`.

**Cost.** None known; not timed. No price reads `current_scores`.
