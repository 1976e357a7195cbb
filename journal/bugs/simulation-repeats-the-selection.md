# A simulation could select other sellers than its quote

**Found by** a model, while it checked the other paths of [the unstable shares](shares-depend-on-unsold-sellers.md). The page on targets described the first case, against the guide's promise.

**How it showed.** `simulate_quote` of a quote with requirements searched among its sellers, and could sell a subset that the first search had missed.
For a partial quote, it also named the unavailable sellers, which were sold if they had returned.

**Cause.** A request with requirements is always a search, and `build_simulation_request` named every omitted seller.

**Fix.** `POST /v1/valuations?is_exact_mix=true` checks the requirements on the named mix alone, and the SDK and the console send it. Only sellers that were valued are named.
Repeating each search among its own result was rejected by reasoning: the candidate mixes would depend on the target, so a curve could disagree with its quotes.

**Tests.** `test_simulation_of_a_quote_with_a_target_keeps_its_mix`, `test_exact_mix_keeps_its_offer_although_a_subset_meets_the_target`, `test_simulation_names_no_seller_that_was_unavailable`.

**Cost.** A new query parameter, and a new field of a job's record. Nodes of 0.4.0 ignore both, and its SDK does not send the parameter, so those still search. Not timed.
