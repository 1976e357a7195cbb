# Small honest sellers with a weak signal were refused like random labels

**Found by** an independent model tester of the [fix for chance margins](chance-margins-are-sold.md), in one process.

**How it showed.** Honest sellers had 750 rows, two classes whose means are 0.6 to 0.9 apart, and 32 to 128 features. Of 144 quotes, 99 were sales before that fix, and 74 after it.
Each of the 25 refused models gained on 20,000 test rows, by 0.2 to 3.8 points.

**Cause.** The test of equal class means has little power for a small, wide table, so such a seller needed 12 nats.

**Fix.** Only a table of under 32 features needs them. With 32 to 128 features, the higher threshold had prevented no sale: 3 of 216 quotes for random labels were sales with either.
With 16 features, it prevented 3 of 4 sales in 72 quotes.

**Test.** `test_weak_seller_with_many_features_is_sold_although_noise_hides_its_class_means`. `test_wide_seller_with_random_labels_is_not_sold_for_a_chance_margin` is an expected failure.

**Cost.** None was measured. With 8 features, two of three sales of an honest seller with 1,000 rows and a distance of 0.25 are still refused.
