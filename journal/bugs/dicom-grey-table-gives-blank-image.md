# A DICOM lookup table gave a black or white image

**Found by** an independent model tester of the fixes to the input readers.

**How it showed.** A VOI table that starts at -1024, in Implicit VR with unsigned pixels and a negative rescale, gave black. Entries above their
stated 8 bits gave white. Neither caused an error.

**Cause.** pydicom takes the sign of the table's first value from `PixelRepresentation`, but it is that of the rescaled values. [The new
lookup](dicom-tables-give-wrong-pixels.md) did not compare entries with their bit count.

**Fix.** The first value is signed if the rescale can be negative. The contradictory table is refused.

**Test.** `test_grey_table_may_start_at_a_negative_rescaled_value` and `test_grey_table_with_entries_above_its_bit_count_is_refused`.

**Cost.** None.
