# A sold mix can have a negative offered gain, and a ranking offered another gain than the quote

**Found by** an independent model tester of recorded histories, in 1% of sold quotes, and one of the console.

**Symptom.** A quote stated an `offered_gain` of -1.4, and charged for 2.0 points. An MLP ranking's `offered_gain` was
3.4 points from that of the same seller's quote.

**Cause.** The screening estimate decided the sale, and a ranking stated it. A quote states the final estimate, which adds
the MLP surrogate and the sellers' label counts. In the test's case, they are 1.5 and -1.8, and the final one is -2.0
without label counts.

**Fix.** A ranking states its offers with the final estimate. Its `predicted_gain`, and so its order, stay those of the
screening, which reads no unproven release.

**What failed.** The negative `offered_gain` is still open. We refused each mix with a negative final estimate, and undid
that, because it was worse than the bug:

- It withheld models whose margin is real: in the test's case, 2.9 points on new rows for a price of 0.7. Among 12 simulated
  sellers with 0 to 69% random labels, it refused 6 of 73 MLP offers, and none of 84 logistic ones.
- The final estimate reads unproven label counts, so a seller could forge its way from no sale to a sale.

We also let `offered_gain` state the delivered model's gain whenever full training would gain less than is priced, and undid that. It
changed a documented field's meaning without a mark, hid a true loss, and could show a noisy seller above a better one. Stating the offer for a larger
weight of the buyer's rows left 2 of 4 estimates negative.

The stated gain is that of pooled training, and is not false: the delivered model gives the seller a fitted weight instead.

It can also be the final estimate's error. For a buyer of 10,000 rows, it was -0.4 (-2.8 to 2.2) where scikit-learn gained 2.4, and the model added the priced 0.3 points on new rows.
Of 706 simulated sales of honest sellers, 6 had a negative `offered_gain`, all of a seller with 1,000 rows. Each added 0.2 to 1.7 points on test rows, and at least what was priced. So refusing them would still harm the buyer.

We then tried stating the screening estimate wherever a sold mix's final one is negative. Of 2,039 simulated sales of sellers with up to 60% shuffled labels, 5 were negative, all among the 998 for MLPs:

| Final estimate | Screening estimate | scikit-learn's gain | Priced gain | Margin on test rows |
| --- | --- | --- | --- | --- |
| -1.0 | 0.2 | 2.8 | 0.2 | 3.8 |
| -0.2 | 0.9 | 1.5 | 0.4 | 0.0 |
| -1.0 | 0.3 | 1.3 | 0.2 | 0.1 |
| -0.4 | 0.2 | -5.1 | 0.2 | 3.1 |
| -0.3 | 0.6 | -7.3 | 0.3 | 3.3 |

It would correct the sign of three, and state a gain for two large true losses, so it was not kept. Each `offered_interval` held. A refusal would withhold three models that add over 3 points.

**Test.** `test_ranking_states_the_offer_of_each_sellers_quote` and `test_mlp_ranking_offers_the_gain_of_the_quote`.
`test_large_buyer_is_not_sold_a_negative_offered_gain` is an expected failure.

**Cost.** With the refusal, a seller of an MLP ranking rose from 5 to 17 ms of CPU time, and of a logistic one from 3.6 to
4.4 ms. That was not measured again without it.
