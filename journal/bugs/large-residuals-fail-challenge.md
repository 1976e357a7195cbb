# Large residuals failed an honest clinic's challenge

**Found by** an independent tester of the audit's [challenge](../audit-challenge.md), in simulated pilots. **Partly fixed.**

**How it showed.** On 384 features, the descent of 30,000 honest rows fell from about 55 deviations to under 5 with an offset of 10 in each feature, and to under 3 with 30 times the scale. The threshold is 4.

**Cause.** A table clips its projected rows, but not their residuals. Those then take most of each gradient's clipping norm, which the sketch does not predict.

**Fix.** A model with residuals gets no challenge if its sketch is saturated. An offset that lies only in the dropped directions saturates no sketch, so the node also omits the residuals from a challenge.
The challenge requests that by residual weights that are equal for all classes, because a node of 0.4.0 would refuse a new field.

The test of the direction then still failed such tables, whose pilots were mostly noise. So training clips each residual at about seven times the reference set's norm. Smaller ones are unchanged.

| Alignment of 60,000 honest rows, of which 2.5 passes | Unclipped | Clipped |
| --- | --- | --- |
| An offset of 30 | 2.1 | 16.7 |
| An offset of 100, in two tables | 0.1, -0.4 | 19.8, 20.6 |
| 30 times the scale | 1.6 | 13.4 |

**What failed.** The first fix also clipped the residuals in the logits, which a delivered model does not. An independent model tester found that a table of 30 times the scale then scored 53% on its own site, instead of 76%,
and fell short of its pilot from 0.4.0. In a cluster, that voided the payment to an upgraded clinic of 20 times the scale. Now only the gradient of the residual weights reads the clipped ones. That table scores 80%, and the alignments of six tables were 11 to 21.

A node of 0.4.0 has neither fix, and nor has a pilot that it trained. The shortfall at an offset of 100 had [another cause](shifted-table-fails-honest-audit.md).

**Tests.** `test_wide_table_has_a_challenge_unless_its_rows_are_clipped`, `test_honest_seller_with_a_large_offset_in_dropped_directions_fails_no_challenge` and `test_only_faked_updates_fail_with_large_residuals`.
`test_pilot_with_large_residuals_scores_its_own_site_like_the_reference_set` covers the logits.

**Cost.** A seller with a saturated table can replay its solo model again. Each training step reads the residuals twice more, which was not timed. No format changes.
