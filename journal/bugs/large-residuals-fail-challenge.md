# Large residuals failed an honest clinic's challenge

**Found by** an independent tester of the audit's [challenge](../audit-challenge.md), in simulated pilots. **Partly fixed.**

**How it showed.** On 384 features, the descent of 30,000 honest rows fell from about 55 deviations to under 5 with an offset of 10 in each feature, and to under 3 with 30 times the scale. The threshold is 4.

**Cause.** A table clips its projected rows, but not their residuals. Those then take most of each gradient's clipping norm, which the sketch does not predict.

**Fix.** A model with residuals gets no challenge if its sketch is saturated. The least descent of the unsaturated tables was 45.

**Still open.** An offset that lies only in the dropped directions saturates no sketch.

**Test.** `test_wide_table_has_a_challenge_unless_its_rows_are_clipped`. The open case is `test_honest_seller_with_a_large_offset_in_dropped_directions_fails_no_challenge`.

**Cost.** A seller with such a table can replay its solo model again. No format or protocol changes.
