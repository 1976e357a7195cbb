# A column of 0 and 1, and pairwise scores, were read as classes

**Found by** an independent model tester of the clients.

**How it showed.** A decision tree's CSV column `benign` gave 38 for a true 62. A three-class `SVC` with `decision_function_shape="ovo"`
gave an AUROC of 54 for 85.

**Cause.** A named column counted as scores only if its dtype was floating-point, and a CSV column is text. Three pairs have as many columns
as three classes.

**Fix.** A column that names a label has its scores, whatever the dtype. An unnamed one that could be either is refused. So are pairwise
scores, also inside a pipeline or a search.

**Test.** `test_column_of_0_and_1_has_scores_only_if_it_names_a_label` and `test_pairwise_scores_are_refused`.

**Cost.** Ambiguous input that happened to be read correctly is now refused; the changelog lists it. Not timed.
