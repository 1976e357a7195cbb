# A search reports `no_gain` for candidates that are sold together

**Found by.** An independent model tester of the estimates.

**Symptom.** In 3 of 53 empty searches on a cluster, naming the same candidates sold a mix at the minimum price. The
loss is larger if sellers have complementary classes. In process, with three such sellers and eight small ones, the
search was empty for each of six noise seeds, and the named mix cost 23,000 to 26,000 cents.

**Cause.** The beam search covers eight sellers, ranked by their gains alone, and stops once a larger mix is no better.
If no proposal is sold, `_search_within_budget` prices only single sellers.

**Fix.** Open, and not tried. The fallback could also price all candidates together, within the seller limit.

**Test.** `test_search_finds_an_offer_if_its_named_candidates_have_one`, an expected failure.
