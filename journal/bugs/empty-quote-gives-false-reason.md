# An empty quote gave a false reason

**Found by.** An independent model tester of quotes.

**Symptom.** A named mix was `no_gain` although one of its sellers had an offer alone. A search was `over_budget`
although a seller beyond the nearest 96 was affordable. A budget of `cheapest_price_cents` was refused again.

**Cause.** Each reason described only what a heuristic had tried: the seller with the largest Shapley value, the nearest
sellers, and the mixes that this budget proposed.

**Fix.** A mix that is not worth selling tries each seller alone. A search without a result goes on with the next 96
sellers. A price is reported as the cheapest only after a search with that budget has succeeded. It is at most the price
of any single seller, but a mix that no search proposed may cost less.

**Test.** `tests/valuation/test_quote_reasons.py`.

**Cost.** An empty search now loads and prices every candidate, so its time grows with the market. That was not
measured. A search that succeeds among the nearest sellers loads no others.

**Remainder,** found by a model that read the code. A quote whose available sellers were all `duplicate` or `public_data` said `no_gain`,
although none was priced. Its `no_sale_reason` is now `None`, and its text names the copies. A new value was rejected, because the SDK of
0.2.0 would refuse the whole quote. Test: `test_copy_is_not_sold_by_a_request_without_its_original`.
