# A budget search missed a better affordable mix

**Found by** an independent model tester, as a lead of up to 2.9 points. Open.

**Symptom.** In process, on ten markets of six sellers with random subsets of 12 classes, 50 searches with binding budgets were compared with all 63 named mixes.
By the search's own objective they lost 0.7 points on average, and up to 6.8. In the worst market, a search sold one seller with an offered gain of 10.2 for 74,000 cents, although three
with 18.6 fitted the budget of 111,000. The deliverable gains were 18.0 and 21.7. Each quote is right about the mix that it sells.

**Cause.** Only a few proposals are priced, and a proxy ranks them. A mix inherits its members' errors alone, which are large for sellers with few classes.

**Attempts.**

| Search | Mean loss | Worst | Over a point | Core-ms |
| --- | --- | --- | --- | --- |
| Current | 0.68 | 6.8 | 9 | 94 |
| 12 finalists of 16 attempts, and no early stop | 0.49 | 6.8 | 7 | 199 |
| No penalty for proposals that seem to exceed the budget | 1.58 | 7.6 | 16 | 152 |
| Every proposal of a beam of 20 | 0.14 | 6.8 | 1 | 299 |

None removes the worst case, and the only large improvement triples the cost of a search, so none was kept.

**Test.** `test_budget_search_is_as_good_as_an_affordable_named_mix` is expected to fail.
