# A search with a budget could exceed the request's timeout

**Found by** an independent model tester of the [fix of that search](budget-search-trails-price-curve.md), before any release had it.

**How it showed.** These are the CPU seconds of a search of 24 sellers with different classes, in one process on a busy machine. A synchronous quote has 120 s.

| Validation rows; classes; task | Former search | First with a budget | Repeated |
| --- | --- | --- | --- |
| 3,000; 12; logistic accuracy | 0.09 | 1.7 | 0.08 |
| The same, with minimum prices | 0.08 | 4.1 | 0.4 |
| 3,000; 12; MLP AUROC | 0.18 | 2.5 | 0.3 |
| 4,000; 50; logistic AUROC | 0.7 | 11 | 1.9 |
| 20,000; 50; logistic AUROC, with a cache of 1 GiB | 2.6 | 46 | 7.6 |
| The same, with 64 MiB | 2.7 | Stopped after about 100 | |

In the last three rows, the former search is one without a budget, which ran first. No cluster was run to its timeout.

**Cause.** The search priced up to 300 mixes of the price curve, and each costs in proportion to the validation rows times the classes.

**Fix.** If that product exceeds 200,000 and there are over six sellers, the result is the former search's.

**Test.** `test_budget_search_of_a_large_task_prices_few_mixes`.

**Cost.** Such a quote can again deliver less than the price curve. A target from the curve buys that mix, and both can be submitted as jobs. No format changes.
