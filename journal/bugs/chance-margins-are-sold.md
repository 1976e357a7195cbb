# Margins that new rows do not show are sold

**Found by** a model, from a refund test that had failed in CI and from the measurements of deliveries.

**How it showed.** In 100 simulated cases of a seller with opposite or random labels and 500 validation rows, a delivery would have kept the seller's model in 25. One was also sold:
7,000 cents for a margin of 1.4 points on the validation rows, and 0.2 on test rows. The refund test failed because it signs a quote for such a seller itself.

**Cause.** Fitting a useless seller's stack moves the validation score by chance, and in most of those cases the deduction for overfitting was 0. Only the screening estimate prevents the sale.

For buyers of 10,000 rows, two MLP tasks on Fashion-MNIST features gave a lead. On test rows, the fused model beat the free ensemble by 1.1 and 0.9 points, and its delivered student by 0.5 and 0.4.
Both were priced at 1.0, so the student loses more on new rows than its allowance. Neither fell below the free alternative, so the measured loss of 0.7 points was not reproduced.

**Fix.** None. Both deductions are calibrated, and a change needs a refit.

**Tests.** `test_seller_with_random_labels_is_not_sold_for_a_chance_margin` and `test_large_buyer_is_not_sold_a_negative_offered_gain` are expected failures.

**Cost.** None.
