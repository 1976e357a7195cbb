# A barely sold table that grew by appends keeps under half of its fresh price

**Found by.** The five-year benchmark, in one of 52 cells.

**Symptom.** The clinic kept 43% of a fresh enrollment's price.

**Cause.** In the test's market, it is the summed sketch. Over three draws, eight buyers paid 47,000 cents for a fresh
enrollment of the listed rows, 40,000 with the continued pilots instead, 24,000 with the summed sketch, and 22,000 with both.
Six segments have six terms of noise and six count margins, and a record is sketched only once.

**Fix.** Open. Pilot budget shares of 0.3 and 0.85 gave 24,000 and 27,000, within the noise. The test's segments are smaller than
the exchange accepts. At four times their size, two markets kept 104% and 107% of the fresh price.

Pricing cannot repair it either. Over three further draws, the grown table's margins were worth 72,000 cents, and the fresh one's 69,000, but they earned 18,000 and 41,000.
The noisier sketch lowers the screening estimate by 1.1 points, which refuses or caps the sale. Pricing the margin without that estimate would also pay for unproven pilots.

**A further attempt** left the cap alone. It waived the screening estimate's refusal if the seller's models lower the validation loss by over 12 nats, and the estimate's interval reaches the margin.
Over nine markets of eight buyers, grown tables went from 82% of the fresh price to 84%, and in the test's market from 26% to 33%.
But 8 of 216 quotes for padded tables and forged or borrowed pilots became sales, of 0.9 to 1.9 points, where the real records lose over 14 points. It was not kept.

**Test.** `test_grown_listing_with_a_small_margin_keeps_the_price_of_a_fresh_one`, an expected failure.
