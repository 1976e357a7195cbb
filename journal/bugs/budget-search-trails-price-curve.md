# A search with a budget delivered less than the price curve

**Found by** an independent model tester of the console. An [earlier fix](budget-search-misses-mixes.md) priced more mixes, and left this cause.

**How it showed.** For the price of a curve's point, a quote with only that budget delivered up to 4 points less than the point.

**Cause.** The search gave three quarters of its weight to the predicted gain of pooled training, which the buyer does not receive. The curve maximizes the delivered score.

**Fix.** A search with a budget selects the highest delivered score, and then the lowest price, among the curve's mixes and the result of the former search.
That result stays a candidate, because it reaches cheap sellers of a large market that the curve's shortlist omits. The search's own enumeration of six sellers is gone.
A search with only `max_seller_count` is unchanged.

**Test.** `test_budget_search_delivers_the_score_of_the_price_curve`, for all six metrics, with six and seven sellers.
Three tests asserted the former objective. Two now require the best delivered score of any affordable named mix, without a tolerance,
and `test_a_budget_of_the_best_mixs_price_buys_that_mix` takes its best mix from a search with an ample budget.

**Cost.** CPU seconds of a logistic task with 3,000 validation rows, in two runs on a busy machine:

| Sellers | First search: before, after | Repeated: before, after |
| --- | --- | --- |
| 6 | 0.40 to 0.41, 0.33 to 0.36 | 0.006, 0.005 |
| 48 | 0.28 to 0.30, 0.70 to 0.82 | 0.007, 0.04 |

With the longer search of a later fix, it is [slower still, and bounded](budget-search-is-slow-for-large-tasks.md).

The selected mix can have a lower `offered_gain`: by up to 3.4 points in one market of sellers with different classes. No format changes.
