# A null in a separate Arrow column became a real label

**Found by.** An independent model tester of the clients.

**Symptom.** With `(table.drop_columns("label"), table["label"])` from a Parquet file of a pandas categorical, 600 null labels
of 3,000 became the last class, and the quote's baseline was 48.3 instead of 59.8. An excluded date column raised NumPy's
own error, and a decimal label 0 was refused as `0E-10`.

**Cause.** Separate columns went through `np.asarray`, which ignores the null indices of a chunked dictionary column, and
converted the excluded columns too.

**Fix.** Dictionaries are decoded first, in labels, groups and features. Excluded columns are dropped before the conversion, and a
decimal zero is spelled without an exponent. The first version raised Arrow's own error for a Polars categorical, whose
dictionary holds string views, as a second tester found. Those are now converted to text first.

**Tests.** `test_null_in_a_separate_arrow_dictionary_is_refused`, `test_separate_dictionary_of_string_views_is_decoded`
and `test_separate_arrow_columns_are_read_like_their_table`.

**Cost.** None measured.
