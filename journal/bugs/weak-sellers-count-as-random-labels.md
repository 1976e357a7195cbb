# Small honest sellers with a weak signal were refused like random labels

**Found by** an independent model tester of the [fix for chance margins](chance-margins-are-sold.md), in one process.

**How it showed.** Honest sellers had 750 rows, two classes whose means are 0.6 to 0.9 apart, and 32 to 128 features. Of 144 quotes, 99 were sales before that fix, and 74 after it.
Each of the 25 refused models gained on 20,000 test rows, by 0.2 to 3.8 points.

**Cause.** The test of equal class means has little power for a small, wide table, so such a seller needed 12 nats.

**Fix.** Only a table of under 32 features needs them. With 32 to 128 features, the higher threshold had prevented no sale: 3 of 216 quotes for random labels were sales with either.
With 16 features, it prevented 3 of 4 sales in 72 quotes.

**Test.** `test_weak_seller_with_many_features_is_sold_although_noise_hides_its_class_means`. `test_wide_seller_with_random_labels_is_not_sold_for_a_chance_margin` is an expected failure.

**Cost.** A later tester counted 21 sales in 1,800 quotes for random labels, against 10 before, in one process.

## Under 32 features

**How it showed.** With 8 features, two of three sales of an honest seller with 1,000 rows and a distance of 0.25 were still refused. Release 0.4.0 sold them.

**Cause.** The chi-squared test spends a degree of freedom on each feature, although the validation rows show in which direction real classes differ.

**Fix, in part.** A table also has a linear signal if its class means differ along the validation rows' class offsets, by 2.33 standard deviations. Random labels exceeded that in under 1% of tasks.

These are logistic quotes for tables of 750 to 2,000 rows, with 4 to 24 features and two or four Gaussian classes, on seeds that had no part in choosing the rule:

| Seller | Quotes | Result | Count | Mean priced gain | Mean margin on 20,000 test rows |
| --- | --- | --- | --- | --- | --- |
| Honest | 4,608 | Sold before too | 2,505 | 2.0 | 2.2 |
| | | Sold now | 88 | 1.4 | 1.6 |
| | | Still refused as random | 35 | 1.2 | 1.9 |
| | | Refused for under 4 nats | 471 | 0.8 | 1.0 |
| Random labels | 9,216 | Sold before too | 85 | 0.7 | 0.9 |
| | | Sold now | 10 | 1.1 | 0.5 |
| | | Still refused as random | 294 | 0.7 | 0.4 |

**What failed.** On other seeds, the threshold restored 197 of 240 honest sales and 28 of 556 with random labels. A threshold of 1 restored 237 and 244, so the rest cannot be told apart by their means.
Accepting a screening interval above 0.2 points instead restored 92 and 28.

**Tests.** `test_weak_seller_with_few_features_is_sold_if_its_classes_differ_like_the_tasks` and `test_class_agreement_of_random_labels_is_standard_normal`.
`test_no_weak_seller_with_a_clear_margin_is_refused_like_random_labels` is an expected failure.

**Cost.** These honest sellers' priced gain rises by 2.6%, and sales of random labels from 0.9% to 1.0% of their quotes. No cap or format changes, and no sold seller's price alone.
A cheat gains nothing that a table with distinct class means did not already have.
