# An honest clinic with shifted features was locked

**Found by** an independent model tester of [the clipping of residuals](large-residuals-fail-challenge.md).

**How it showed.** Simulated tables of 60,000 rows and 384 features had a random offset of 1.5 to 3 deviations in each feature. In 13 of 30 pairs of honest linear pilots, the audit fell short on the operator's task, which locks the clinic if the buyer's task shows it too.
The rate depends on the draw of the sketch: nine such clinics in two clusters all passed before the fix.

**Cause.** No row of such a table constrains a pilot near the reference set. Two honest pilots differed there by up to 12 points, although none fell short on the sketch's rows. The allowance for privacy noise covered about 4 points.

**Fix.** If the squared distance of the table's mean from that of the reference set exceeds half of the table's total variance, a shortfall counts only if Gaussian rows of the sketch show it too.
The least ratio with a false shortfall was 1.15, and seven tables under 1 had none. Of 72 ordinary simulated and real tables, 2 exceed it. A table with patients or erasures already had that rule.

**Test.** `test_shifted_table_excuses_a_loss_on_other_rows_than_the_sketch_has` and `test_honest_seller_with_an_extreme_offset_has_no_shortfall`. The latter had been an expected failure on the operator's task, which no longer decides alone.

**Still open.** At an offset of 100 in every feature, the clipped rows are nearly equal and the pilots score near chance. The test of the direction failed 4 of 6 such pairs, and none of 6 at an offset of 30.
Their updates are noise, like a faked audit's, and such a table has no challenge. Waiving the test would let any node pass with noise. The expected failure is `test_honest_seller_with_an_extreme_offset_in_every_feature_has_useful_updates`.

**Cost.** A seller with a shifted table and a borrowed solo pilot is judged only on its sketch's rows, its challenge and its direction. Declaring patients already gave it that. No format changes.
