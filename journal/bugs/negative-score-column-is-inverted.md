# A column named `non-malignant` or `proba_0` was read as the positive label's

**Found by** an independent model tester of the clients.

**How it showed.** `current_scores={"proba_0": ...}` held the probability of `benign`. The quote signed a `current_score` of 0.4 for a true 89.8.

**Cause.** A name that is no label fell back to `positive_label`, unless it contained the other label or [was `False`](column-named-false-is-inverted.md).

**Fix.** The name is also refused if it has a negation, a near spelling of the other label, or a class index that may be the other label's.
Accepting only known neutral names was rejected, because it refuses a model's own name, such as `xgb_v2`.

**Test.** `test_column_with_a_negative_name_is_not_read_as_the_positive_label` and the two tests after it.

**Cost.** A name such as `risk_no_age` must be changed. A synonym of the negative label, such as `healthy` for `benign`, is [found by its values](synonym-column-is-inverted.md).
