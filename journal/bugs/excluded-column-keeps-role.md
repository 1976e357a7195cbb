# An excluded column was still used

**Found by.** An independent model tester of the clients.

**Symptom.** With `label` and `patient` excluded in favor of `diagnosis` and `mrn`, `add` kept 400 of 2,000 records,
with wrong labels. `excluded_columns` had no effect on `(features, labels)`. A quoted ID after a padded delimiter
kept its quotes, so `erase` missed it.

**Cause.** Exclusions applied only to the choice of a table's features. Arrow recognizes a quote only at the start
of a field.

**Fix.** Exclusions apply to every role that is not named explicitly, and to arrays with column names. Such quotes
are removed from labels and IDs.

**Test.** `test_excluded_column_has_no_role` and the two tests after it, in `tests/datasets/test_exact_rows.py`.

**Cost.** One more regular expression over the label and ID columns of a CSV file.
