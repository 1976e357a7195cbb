# An honest clinic was a `duplicate` in every quote

**Found by.** An independent model tester of the estimates, who checked the fix in `detected-copy-is-sold.md`.

**Symptom.** A clinic was omitted as `duplicate`, even if named alone, in three cases:

1. An earlier seller of 10,000 rows appended a copy of the clinic's 12,000, and was sold instead.
2. An earlier seller had erased the 10,000 rows that the clinic then listed.
3. The clinic had 11,000 rows of its own, and the 10,000 of an earlier seller.

**Cause.** The clone test compares and orders whole tables, and a sketch still describes its erased rows. These wrong
results once affected only requests with both sellers. Excluding a copy from every request extended them.

**Fix.** For the first case, a profile has fingerprints of the rows before and after each append. The earlier table is
the copy if only its later rows match what the other seller had enrolled by then. For the second, a table is no copy if
the original has erased at least half as many rows as that table has.

**Still open.** The third case. Sketches do not tell own rows from jittered padding, so exempting larger tables would
sell every padded copy. That was not tried. The earlier fix stays: without it, every copy is sold when named alone.

**Test.** `tests/valuation/test_copy_attribution.py`. `test_table_with_a_majority_of_own_rows_is_no_duplicate` is the
expected failure of the third case.

**Cost.** The exchange knows how many rows were erased, but not which. So a copy of an original's remaining rows is sold
once the original has erased half as many other rows, even beside that original. The expected failure
`test_partial_copy_stays_a_duplicate_after_its_original_erases_other_rows` shows it. This harms less than the exclusion
of an honest clinic, because a copier cannot cause the erasure. A cached profile grows by two fingerprints for each
append, and a market summary loads the profiles of matching pairs. Neither was measured. No stored format changed.
