# A data frame's intervals were refused as groups, and its periods became numbers

**Found by** an independent model tester of the input readers.

**How it showed.** A group column from `pandas.cut` gave "must hold one number or text in each row". The month `2026-01` became the group `672`.

**Cause.** Arrow stores an interval as its two bounds, and a period as its ordinal.

**Fix.** pandas converts a frame's group column of either type to text first.

**Test.** `test_intervals_and_periods_name_their_groups`.

**Parquet files** kept the ordinals at first, because the readers do not need pandas. `periods.py` now formats them with NumPy, from the frequency in the column's metadata. Calling pandas where it is installed
would have made a group's name depend on the environment. `test_periods_of_a_parquet_file_name_their_groups` and the test after it compare the names with those of pandas. A Parquet file's intervals are refused.

**Cost.** Such a file's groups get other names than in 0.4.0. Labels and IDs keep their ordinals, so no stored ID changes.
