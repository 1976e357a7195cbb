# A sold mix can have a negative offered gain, and a ranking offered another gain than the quote

**Found by** an independent model tester of recorded histories, in 1% of sold quotes, and one of the console.

**Symptom.** A quote stated an `offered_gain` of -1.4, and charged for 2.0 points. An MLP ranking's `offered_gain` was
3.4 points from that of the same seller's quote.

**Cause.** The screening estimate decided the sale, and a ranking stated it. A quote states the final estimate, which adds
the MLP surrogate and the sellers' label counts. In the test's case, they are 1.5 and -1.8, and the final one is -2.0
without label counts.

**Fix.** A ranking states its offers with the final estimate. Its `predicted_gain`, and so its order, stay those of the
screening, which reads no unproven release.

**What failed.** For the negative `offered_gain`, we first refused each mix with a negative final estimate, and undid
that, because it was worse than the bug:

- It withheld models whose margin is real: in the test's case, 2.9 points on new rows for a price of 0.7. Among 12 simulated
  sellers with 0 to 69% random labels, it refused 6 of 73 MLP offers, and none of 84 logistic ones.
- The final estimate reads unproven label counts, so a seller could forge its way from no sale to a sale.

The stated gain is that of pooled training, and is not false: the delivered model gives the seller a fitted weight instead.

**Test.** `test_ranking_states_the_offer_of_each_sellers_quote` and `test_mlp_ranking_offers_the_gain_of_the_quote`.

**Cost.** With the refusal, a seller of an MLP ranking rose from 5 to 17 ms of CPU time, and of a logistic one from 3.6 to
4.4 ms. That was not measured again without it.

## The fix of the negative gain

The statement to repair was the offer, not the estimate: the quote led with the gain of a training that the buyer does not get, beside
the price of a model that it does. If full training is predicted to gain less than `priced_gain`, `offered_gain` and its interval are now the delivered
model's. `predicted_gain` still states the loss of full training. No sale or price changes, so neither reads label counts.

For sellers with 50 to 60% random labels, the rule applied to 24 of 25 quotes. The new interval held the delivered gain on 30,000 new rows in 23.

**What failed.** Stating the offer for a larger weight of the buyer's rows: at the best of three weights, 2 of 4 negative estimates stayed negative. Always stating
the larger of the two gains would change the offers of clean sellers, whose intervals buyers compare with full training.

**Cost.** The offer is not monotone: a seller just below the threshold shows the delivered gain, which can exceed a better seller's gain in full training.
A ranking is ordered by `predicted_gain`, which has no such step.

**Test.** `test_seller_that_harms_full_training_is_offered_for_the_delivered_gain`.
