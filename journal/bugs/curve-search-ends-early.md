# A price curve of over six sellers missed better mixes

**Found by** the developers. **Reduced, and still open.**

**How it showed.** With nine sellers, the curve was up to 4.3 points below that of all 511 mixes.

**Cause.** The local search around the curve's mixes ended after three rounds, before it had converged.

**Fix.** It has eight rounds, of which those after its convergence price nothing. These are six tasks, one for each metric, in one market of sellers with different classes:

| Search | Missed points of the enumerated curve: 7 sellers, 9 sellers | Largest deficit | Mixes priced for 9 sellers |
| --- | --- | --- | --- |
| Three rounds of 24 mixes | 3 of 95, 32 of 108 | 4.3 | 96 |
| Six | 2, 5 | 2.8 | 147 |
| **Eight (kept)** | 2, 2 | 0.7 | 152 |
| Every neighbor, for up to 12 rounds | 2, 1 | 0.7 | 157 |

Five other draws of the privacy noise were worse: of about 110 points, three rounds missed 32 to 51, and eight rounds 4 to 17.
Some of those are no neighbors of a curve's mix. Only the enumeration is sure to find them, and it doubles with each seller.

So every mix of up to eight sellers is now priced if the validation rows times classes are at most 50,000.
At 24,000, a first curve of seven sellers went from 0.7 to 1.0 s, and one of eight from 0.8 to 2.0 s. Larger tasks would risk the request's timeout.

**Tests.** `test_curve_of_nine_sellers_has_most_points_of_their_enumeration` and `test_seventh_candidate_does_not_worsen_the_price_curve`.
`test_curve_of_nine_sellers_has_every_point_of_their_enumeration` is an expected failure.

**Cost.** A task's first curve, or first quote with requirements or a budget, prices up to 120 more mixes. With nine sellers, that is 1.6 times as many.
