# An exact copy was sold if its rows varied in few directions

**Found by** an independent model tester of the [fix for correlated features](correlated-features-feign-copies.md), which caused it. 0.4.0 found these copies.

**How it showed.** Two unmodified sellers listed the same 20,000 rows, of two classes and 64 features with 3 to 12 underlying directions. The copy took 30 to 78% of a mix's price.

**Cause.** That fix widened the ratio's deviation so much that even a ratio of 0 was under five deviations from 1. But the ratio is a chi-square variable, whose lower tail is far thinner than a normal one's.

**Fix.** Two tables also match if their unshifted means differ by no more than the privacy noise, and a chi-square variable is three deviations from that. They must pass 0.4.0's test too, so no pair matches that did not then.

Simulated sketches, on seeds that chose no limit. The cells are for 0.4.0's test, the first fix and this one.

| Classes, rank and features | Reference set | Honest pairs that matched, of 1,225 | Exact copies found, of 20 |
| --- | --- | --- | --- |
| 2, 3 and 64 | Alike | 0, 0, 0 | 20, 0, 20 |
| 2, 3 and 64 | Isotropic | 202, 0, 0 | 20, 0, 20 |
| 2, 12 and 64 | Alike | 1, 0, 0 | 20, 0, 20 |
| 3, 5 and 64 | Alike | 24, 0, 0 | 20, 0, 20 |
| 2, 6 and 128 | Alike | 156, 0, 0 | 20, 0, 20 |
| 6, 3 and 64, with 5,000 rows | Isotropic | 165, 2, 2 | 20, 20, 20 |

In twelve further settings, no honest pair matched and every copy was found. The tester's script passes on a cluster.

**Test.** `test_exact_copy_of_low_rank_with_two_classes_is_found`.

**Cost.** By the model, up to about 1 in 1,000 honest pairs of one site can match if their rows have very few directions. None was seen. A shifted or partial copy of such rows is still missed.
