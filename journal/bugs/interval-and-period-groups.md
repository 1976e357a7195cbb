# A data frame's intervals were refused as groups, and its periods became numbers

**Found by** an independent model tester of the input readers.

**How it showed.** A group column from `pandas.cut` gave "must hold one number or text in each row". The month `2026-01` became the group `672`.

**Cause.** Arrow stores an interval as its two bounds, and a period as its ordinal.

**Fix.** pandas converts a frame's group column of either type to text first.

**Test.** `test_intervals_and_periods_name_their_groups`.

**Open.** A Parquet file's periods keep their ordinals, although the rows are grouped correctly: only pandas can format them, and the readers do not need it.
`test_periods_of_a_parquet_file_name_their_groups` is an expected failure. A Parquet file's intervals are refused.
