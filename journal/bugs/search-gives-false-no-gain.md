# A search reported `no_gain` for candidates that are sold together

**Found by.** An independent model tester of the estimates.

**Symptom.** In 3 of 53 empty searches on a cluster, naming the same candidates sold a mix at the minimum price. The
loss is larger if sellers have complementary classes. In process, with three such sellers and eight small ones, the
search was empty for each of six noise seeds, and the named mix cost 23,000 to 26,000 cents.

**Cause.** The beam search covers eight sellers, ranked by their gains alone, and stops once a larger mix is no better.
If no proposal was sold, `_search_within_budget` priced only single sellers.

**Fix.** That fallback also prices all candidates together, exactly as a request that names them would, and then ever
fewer of those with the largest Shapley values, which finds mixes within a seller limit. In an empty quote, each seller
of a mix that exceeds the budget is `over_budget`, and the mix counts for `cheapest_price_cents`.

**Test.** `tests/valuation/test_search_completeness.py`.

**Cost.** A search without a finalist prices up to 15 more mixes for each 96 candidates. It is still not exhaustive: a
mix that spans two such groups, or that is none of those nested ones, is not tried.
