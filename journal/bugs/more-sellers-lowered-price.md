# Naming more sellers bought a better model for less

**Found by** an independent model tester of quotes.

**Symptom.** With 500 validation rows, 64 sellers gave a model 2.4 points better than 2 sellers did, for 30% less.

**Cause.** The optimism summed every seller's fitted weights, although a mix averages their corrections.

**Fix.** A seller's weights count by its share of that mean, and the mix's own fitted weights count too. The table has
the validation score less the test score, beyond that of the free model, in points. It is the mean of 40 logistic tasks with
500 rows on one synthetic market, with a standard error of 0.2 to 0.4. I tuned no constant, and did not repeat the
documented pricing benchmark.

| Sellers | Measured, for 2 / 8 / 32 | Old allowance | New allowance |
| --- | --- | --- | --- |
| Equal | 0.05 / 0.25 / 0.26 | 0.46 / 1.85 / 7.41 | 0.44 / 0.56 / 0.53 |
| With 5 of 12 classes | 0.60 / 0.88 / 0.94 | 0.56 / 2.24 / 8.93 | 0.68 / 1.01 / 1.18 |
| With random labels | 0.55 / 0.98 / 2.31 | 0.46 / 1.84 / 7.38 | 0.55 / 1.53 / 3.01 |

**Test.** `test_naming_more_sellers_for_a_better_model_does_not_lower_the_price`.

**Cost.** Large mixes cost more, and their `deliverable_interval` is higher. A single seller's first price is unchanged.
