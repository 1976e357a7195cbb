# A column named `class_0_prob` was read as the positive label's

**Found by** an independent model tester of [the check of a column's name](negative-score-column-is-inverted.md).

**How it showed.** With `class_0_prob`, `xgb_proba_0` or `probbenign`, the quote signed a `current_score` of 37.6 for a true 76.0. `proba_1` was read as `malignant`
although the table's class list gave the index 1 to `benign`.

**Cause.** A class index counted only at the end of a name that had no other word, and was compared only with the sorted labels.

**Fix.** The name is split into words. An index counts if words such as `class` or `prob` surround it, and must agree with the class list too.
The other label is also found in camel case and after such a word, and a complement such as `1-p` is refused.

**Test.** `test_negative_class_is_found_in_any_part_of_a_column_name`, the two tests after it, and `test_index_in_a_column_name_must_agree_with_the_class_list`.

**Cost.** A name such as `xgb_pred_0` must be changed, even if its number is a fold's. `output_0` is the usual name of a model's only output, so [its values decide](synonym-column-is-inverted.md).
