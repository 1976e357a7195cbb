# An outlier row joined unrelated training sets

**Found by** a model developer, in a search for tables that share a lineage by mistake.

**Symptom.** Two disjoint tables of 300 rows each had one row of -999. After a purchase for the first, the second was refused the
seller as `already_purchased`, in 3 of 3 trials on a cluster. Without that row, none was.

**Cause.** Means are compared in standard errors, which the outlier inflated in every column.

**Fix.** The summary omits rows whose distance from the median is over ten times its 90th percentile. No earlier release stored a summary.

**What failed.** The first version omitted them only from the standard errors. An independent model tester rounded 15 rows of 999 to
1000, which moved the means, and bought the same seller twice. The second had a threshold, which rounding moved a row across in 8 of 32,000
heavy-tailed variants, as another tester found. A row's weight now falls linearly between five and ten times that percentile.
A third tester found that the weighted mean of a constant column was inexact, which split rounded tables. Means are now clipped to their column's range.

**Tests.** `test_rounding_a_row_keeps_the_summary_at_any_distance`,
`test_shared_outlier_row_joins_only_variants_of_one_table` and `test_rounding_many_outlier_rows_keeps_the_summary`.

**Still open.** With two features, the means of independent tables match by chance: 11 of 870 ordered pairs at 30 rows, and 2 at 300.
With four features none did. A tighter limit would resell a seller after a corrected row, and was not tried.
`test_summaries_of_independent_tables_with_two_features_differ` is an expected failure.
So is `test_summaries_of_independent_tables_with_many_sentinel_rows_differ`: a tenth of the rows sets the percentile itself. A lower
percentile could omit a whole minority class, and was not tried.

**Cost.** The medians of up to 128 columns for each upload. Of 16,000 corrections of one heavy-tailed row, 104 split the lineage, against 76 before.
`test_correcting_a_distant_row_of_a_small_table_keeps_the_summary` is an expected failure.
