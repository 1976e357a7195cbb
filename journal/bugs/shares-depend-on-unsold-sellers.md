# A buyer paid again for the sellers that it had just bought

**Found by** an independent model tester of purchases.

**How it showed.** A buyer paid 67,000 cents for a quote that named three sellers and sold two. Naming those two then cost another 12,165.
`simulate_quote`, which names the sold sellers, turned a search's price of 3,000 into 52,000 under a budget of 13,000.

**Cause.** `compute_shares` computed Shapley values among all candidates, dropped the sellers without a positive one, and kept the others' values from the larger game.
Named alone, the same sellers had other list amounts, so one of them lacked credit. A further seller could also drop out.

**Fix.** The shares are recomputed among the remaining sellers until none drops out. Names, searches, targets, curves and the limits of credit all call that function.
If nothing remains, each named seller is tried alone, as before.

**Test.** `tests/valuation/pricing/test_offer_stability.py`, for all six metrics.

**Cost.** One more Shapley computation for each round in which a seller drops out; for accuracy that was within the noise of one timing. No format changes, and stored credits keep their amounts.
In that test's market with seven honest sellers, 1,344 named quotes of three or five sellers were compared with 0.4.0. The lines of 234 changed. Three sell other sellers at another price,
by at most 25,000 cents. The sum of all prices rose by 0.04%, and no seller's sum moved by over 0.3%. A buyer that paid an old split can still be charged the difference once.
