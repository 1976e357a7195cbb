# Margins that new rows do not show are sold

**Found by** a model, from a refund test that had failed in CI and from the measurements of deliveries.

**How it showed.** In 100 simulated cases of a seller with opposite or random labels and 500 validation rows, a delivery would have kept the seller's model in 25. One was also sold:
7,000 cents for a margin of 1.4 points on the validation rows, and 0.2 on test rows. The refund test failed because it signs a quote for such a seller itself.

**Cause.** Fitting a useless seller's stack moves the validation score by chance, and the deduction for overfitting covers only the mean of that. Only the screening estimate prevented the sale.

**Fix.** A sale also needs a likelihood ratio: the seller's stack must lower the summed validation loss by 4 nats more than the same stack without its models.
In a mix, the sellers' reductions beyond 2 nats add up. The stack's plain loss reduction failed as the statistic: it reached 78 nats for random labels, because the stack also rescales the free logits.

The threshold is where honest sellers' margins stop being real. These are 557 sales of sellers with 1,000 to 8,000 rows, on three Gaussian populations and Fashion-MNIST features, with five metrics:

| Nats | Sales | Share of the cents | Mean priced gain | Mean margin on 20,000 test rows |
| --- | --- | --- | --- | --- |
| Up to 4 | 13 | 0.3% | 0.35 | 0.09 |
| 4 to 12 | 46 | 2.1% | 0.53 | 0.63 |
| More | 498 | 97.6% | 2.68 | 2.93 |

Among those markets' 420 quotes for random labels, the only sale had 0.2 nats. With the estimate's veto removed, such a seller of 32 features was sold for 8 to 19 of 100 validation sets before, and is for 0 to 2.

The test is [waived](likelihood-ratio-refuses-useful-sellers.md) for some sellers on small validation sets.

**Random directions.** With 8 features and two classes, 7 of 600 quotes for random labels were sales, and 4 remained. Their models are 61 to 68% accurate, because a random direction in few dimensions is often useful.
They add -0.2 to 0.8 points to the free ensemble on new rows, and 0.3 on average, for a mean priced gain of 0.25. The reserve raised one price to 7,000 cents. A threshold of 10 nats would stop them,
but also most of the table's second row, whose gains are real.

So a logistic task needs 12 nats only from a table whose released class means differ by no more than sampling and privacy noise, within four standard deviations of a chi-squared statistic.
It found all 100 tables with random labels, and none of 40 honest ones of 1,000 to 4,000 rows, whose 160 quotes kept their prices. With the estimate's veto removed, sales of random labels fell from 17 of 420 to 0.
An MLP task keeps the 4 nats, because it can use classes with equal means. It was not measured. [Tables of 32 or more features](weak-sellers-count-as-random-labels.md) keep them too.

**Tests.** `test_chance_margins_are_not_sold_although_the_estimate_predicts_a_gain` and `test_seller_with_random_labels_is_not_sold_for_a_chance_margin`.

**Cost.** Honest sellers lose the table's first row. Each seller that would be sold needs one more fit of two weights for each task; not timed. No format changes.
