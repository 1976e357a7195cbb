# New records that added over a point were `already_purchased`

**Found by** an independent model tester of quotes.

**Symptom.** With 500 validation rows, an append that added 1.6 points was not offered.

**Cause.** The test for a resale subtracted the optimism from the new model's gain, and not from the owned model's.

**Fix.** It compares the two gains as a quote shows them. The price is still net of the added optimism.

**Test.** `test_a_purchased_seller_is_sold_again_only_for_new_gain`.

**Cost.** One fusion for each purchased seller with new evidence that a quote covers.
