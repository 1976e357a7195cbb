# A barely sold table that grew by appends keeps under half of its fresh price

**Found by.** The five-year benchmark, in one of 52 cells.

**Symptom.** The clinic kept 43% of a fresh enrollment's price.

**Cause.** In the test's market, it is the summed sketch. Over three draws, eight buyers paid 47,000 cents for a fresh
enrollment of the listed rows, 40,000 with the continued pilots instead, 24,000 with the summed sketch, and 22,000 with both.
Six segments have six terms of noise and six count margins, and a record is sketched only once.

**Fix.** Open. Pilot budget shares of 0.3 and 0.85 gave 24,000 and 27,000, within the noise. The test's segments are smaller than
the exchange accepts. At four times their size, two markets kept 104% and 107% of the fresh price.

**Test.** `test_grown_listing_with_a_small_margin_keeps_the_price_of_a_fresh_one`, an expected failure.
