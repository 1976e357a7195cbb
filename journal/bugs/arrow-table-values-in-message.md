# An Arrow table's values were taken for its column names

**Found by.** An independent model tester of the clients.

**Symptom.** `(pyarrow.Table, labels)` was refused by the SDK, with feature values in the message.

**Cause.** The reader took `columns` for the names, as in pandas. Only the delivered estimator knew `column_names`.

**Fix.** Both use `find_column_names`.

**Test.** `test_arrow_table_with_separate_labels_is_matched_by_name`.

**Cost.** None.
