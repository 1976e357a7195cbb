# A sold mix had a negative offered gain, and a ranking offered another gain than the quote

**Found by** an independent model tester of recorded histories, in 1% of sold quotes, and one of the console.

**Symptom.** A quote stated an `offered_gain` of -1.4, and charged for 2.0 points. An MLP ranking's `offered_gain` was
3.4 points from that of the same seller's quote.

**Cause.** The screening estimate decided the sale, and a ranking stated it. A quote states the final estimate, which adds
the MLP surrogate and the sellers' label counts. In the test's case, they are 1.5 and -1.8, and the final one is -2.0
without label counts.

**Fix.** A mix is worth selling only if its final estimate is not negative. Named mixes, searches, rankings and outdated
quotes share that rule. A ranking states its offers with the final estimate. Its `predicted_gain`, and so its order, stay
those of the screening, which reads no unproven release.

A first decision was to leave this open, because a veto by the final estimate reads unproven label counts. But it sets no
amount: forged counts can at most obtain the sale, at the price, that the seller had before. A third estimate without the
counts could still differ from the stated one.

**Test.** `test_seller_with_a_negative_offered_gain_is_not_sold`, `test_ranking_states_the_offer_of_each_sellers_quote`
and `test_mlp_ranking_offers_the_gain_of_the_quote`.

**Cost.** The refusal withholds a model whose margin is real: in the test's case, 2.9 points on new rows for a price of 0.7.
Among 12 simulated sellers with 0 to 69% random labels, 6 of 73 MLP offers were negative and are now refused, and none of 84
logistic ones. There, in CPU time, an MLP search rose from 75 to 146 ms, and a seller of an MLP ranking from 5 to 17 ms.
For logistic tasks they rose from 48 to 54 ms, and from 3.6 to 4.4 ms.
