# A budget search of six sellers missed affordable mixes

**Found by** an independent model tester of the console.

**How it showed.** A search gave 76.4 for 36,000 cents, where the price curve had 76.4 for 35,000. Another stated a cheapest price of 42,000 where 25,000 was on offer.

**Cause.** A search prices only a few proposals of its beam. It also maximizes mostly the predicted gain of pooled training, whereas a curve maximizes the delivered score.

**Fix.** This fixed only the first cause, and a [later fix](budget-search-trails-price-curve.md) the second: under a binding budget, every mix of up to six sellers is priced. The console's two cases have no script, and were not repeated.

**Test.** `test_binding_budget_selects_the_best_affordable_mix_of_six_sellers`.

**Cost.** Such a search prices up to 63 mixes, as a curve does; not timed.
