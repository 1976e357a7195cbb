# A rounded table with a few added rows resold a seller

**Found by** the developers, as a limit of the [row hashes](added-class-splits-lineage.md).

**Symptom.** A buyer added a few similar training rows and exported the table with fewer digits. Its purchased seller was quoted again.

**Cause.** Similar rows move the means beyond their limit, and rounding changes every row's hash.

**Fix.** A stored training set also has its row count, and 128 rows projected on 4 fixed directions. A table with a nearby row count
joins it if each of those rows has a match within half the median nearest-neighbor distance. Only removed rows excuse a missing match, so
cross-validation folds stay apart. The matches' mean offset must be within the limit of the means, so shifted tables do too.

In 30 simulated settings (30 to 2,400 rows of 2 to 768 features), this joined none of 26,100 ordered pairs of independent tables,
about half of which had different row counts. It joined all 1,200 nested pairs in float16 or at three decimals.

**Limit.** Only the means decide for a table that was standardized again, or rounded to about a quarter of its standard deviation.

**Tests.** The rounded case of `test_added_rows_of_one_class_keep_the_lineage`,
`test_rounded_table_with_a_few_rows_of_one_class_more_or_fewer_is_nested`,
`test_independent_shifted_and_overlapping_tables_are_not_nested_after_rounding`.

**Cost.** 2 kB more for each training set, so one record holds about 3,300 of a buyer's sets with one shape, down from 6,000.
The index of 20,000 rows of 768 features takes 32 ms, and a comparison 0.3 ms.
