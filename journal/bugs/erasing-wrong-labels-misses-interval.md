# Intervals missed after a clinic erased its mislabelled rows

**Found by** a model that measured the remainder of [an earlier fix](erased-batch-is-quoted.md).

**How it showed.** 18,000 of 20,000 rows had shifted labels, and were erased. At 32, 128 and 256 features, 12 of 12 logistic intervals were too low, such as
-9.2 (-29.1 to 8.3) for a true 20.4.

**Cause.** The new pilots start from the old sketch, and 2,000 rows move them only part of the way. Their error rate on the listed rows was then taken for
that of the labels.

**Fix.** If the sketch is refuted, that rate only bounds the labels' errors. The upper end allows for gaining that share of the remaining points, in quadrature.
On new seeds, 9 of 9 such intervals held, and 17 of 18 for harmless erasures and for those that leave the wrong labels.

**Test.** `test_interval_holds_after_most_rows_are_erased_as_mislabelled`.

**Cost.** If the remaining labels are the wrong ones, the upper end rises too: by about 25 points at 32 features, and 40 at 256, where it is then positive. Gains and
prices are unchanged, so the gain is still up to 30 points too low (`test_quote_recovers_after_most_wide_rows_are_erased_as_mislabelled`). Not timed.
