# An outdated quote that cost its reserve underpaid its seller

**Found by** a model developer, after a fault history showed a seller below its reserve despite a full gain.

**Symptom.** A quote cost its reserve of 39,000 cents, for 2.8 points. After another purchase, a new quote cost 77,000, but the outdated
one paid the seller 33,000. On a cluster, 2 of 16 pairs of purchases paid less than both quotes.

**Cause.** Repricing limited the gain and the reserve separately, so it combined the signed gain with the new reserve, the lower of each.

**Fix.** The new gain is limited by the signed price in points, which is the larger of the signed gain and reserve.

**Not a bug.** A seller also keeps less than its signed reserve if a new quote costs less, and Shapley values make such refunds
disproportionate. That history's record is lost, but its workload drops a few training rows, which joins lineages with different IDs, and its checker
compared only IDs. That would also explain its three `already_purchased` answers without a purchase under the same ID.

**Tests.** `test_outdated_quote_at_its_reserve_costs_the_lower_of_both_prices`,
`test_purchase_in_a_joined_lineage_lowers_the_reserve_of_an_outdated_quote`.

**Cost.** None.
