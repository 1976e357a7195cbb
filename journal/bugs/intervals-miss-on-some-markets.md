# Intervals held under 85% of the time on some markets

**Found by.** The accuracy benchmark, in 16 of 152 figures by source. **Partly fixed.**

**Method.** I embedded three of the seven image sets again, with some of the encoders, and valued about 70 markets in one process with
the shipped constants. Those had seen most of the markets, so coverage is higher than the benchmark's. Of 552 figures by market, metric
and model, 38 were under 85%. With 20 quotes each, independent intervals that hold 93% of the time give about 26. Two causes stood out.

**Wrong labels.** For sellers whose labels keep under 35% of a class's signal, logistic AUROC was covered 88% of the time, against 97% above
that. The measure of privacy noise counted rows, although such a row is worth less. `estimation/label_purity.py` discounts rows by their
squared purity, and widens by the further noise. That gave 91 to 94%, with ranking intervals 2% wider on average.

**2,048 features.** Logistic sensitivity on CIFAR-100 was covered 82% of the time and too high, and logistic AUROC on one plankton market 80%.
`estimation/wide_features.py` widens both metrics by the scaling law's logit noise, to about 89% and 95%. I chose its factor on these two sets
and had no third to test it on.

**What failed.** A shift in proportion to that noise. It removed CIFAR-100's bias, but plankton's has the opposite sign: the error of its
sensitivity rose from 4.1 to 7.5 points, and the coverage fell from 91 to 75%.

**Still open.** A market's quotes share their sellers' noise and their buyers' rows, so single markets stay under 85%. No tenth of any
covariate's range was covered under 86%, so I found no further source to widen by. The MLP's bias on three image sets needs a refit, with
per-row outcomes that take hours to train.

**Test.** `test_auroc_intervals_cover_85_percent_of_one_market`: over 16 draws of privacy noise, 83% before and 94% after. It now pools
four draws. `test_logit_noise_widens_only_ranking_metrics_on_wide_features` checks only where that term applies, since the miss needs real
embeddings. `test_accuracy_intervals_cover_85_percent_of_a_corpus_market` is the expected failure.

**Cost.** On 2,048 features, intervals for AUROC and sensitivity are 25 to 40% wider on average, which can lower a price's cap.
[Accuracy](../earlier-accuracy.md#method-6) has the prices on held-out markets.
