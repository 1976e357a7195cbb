# Scorings of the sealed sources

No constant or design may be chosen by these results, so each scoring is recorded here. [Accuracy](../docs/measurements/accuracy.md#sealed-sources) has the command.
Pairs are logistic regression / MLP. Errors and widths are in points.

## First scoring: estimator `7-4637584d`

The 24 markets were chosen by cost, before any result. Release 0.3.0 enrolled and quoted each one. The same cluster was then upgraded and quoted again, so both saw equal privacy noise.

Quotes of an earlier fit, `7-fcc89b1b`, were collected and deleted unread: a test on unsealed data had shown a missing kind of erasure, and the model was refitted.
No constant changed after the results below were read.

| 992 quotes and 608 ranking entries | 0.3.0 | Now |
| --- | --- | --- |
| Coverage of quotes | 93.1% | 97.6% |
| Mean absolute error (MAE) | 1.78 | 1.66 |
| Mean width over the MAE | 5.1 | 6.3 |
| Combinations of source, model and metric under 85%, of 80 | 15 | 3 |
| The same for rankings | 11 | 0 |
| Combinations of market, model and metric under 85%, of 192 | 43 | 18 |

**Both floors are missed**: 85% on each market, and a width of at most 6 times the MAE.

- `styles-wide0`, with 512 features and up to 880,000 rows, is a real failure. Its logistic accuracy is 12 points too low, and none of four intervals held.
- The other 14 combinations under 85% each have one miss in four or six quotes.
- On `ham10000`, the MLP's accuracy has an MAE of 4.5, against a floor of 2.0.
- Most other sources are covered 98 to 100% of the time, so their intervals are too wide.

Not scored: offered intervals apart from predicted ones, searches, the sealed markets with a defect, and mixes of over 1.6 million rows.

### Quotes

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| All | accuracy | 124 / 124 | 1.2 / 1.9 | -0.5 / +0.4 | 94% / 98% | 6.5 / 11.7 |
| All | balanced_accuracy | 124 / 124 | 1.1 / 1.8 | -0.1 / +0.1 | 98% / 100% | 6.9 / 12.6 |
| All | auroc | 124 / 124 | 0.9 / 1.2 | -0.3 / +0.3 | 95% / 99% | 4.8 / 9.1 |
| All | sensitivity | 124 / 124 | 2.1 / 3.1 | -0.6 / -0.2 | 99% / 98% | 12.1 / 19.6 |

### Rankings

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| All | accuracy | 75 / 77 | 0.9 / 2.3 | -0.3 / +0.7 | 97% / 99% | 7.2 / 13.1 |
| All | balanced_accuracy | 75 / 77 | 1.1 / 2.9 | +0.1 / +1.0 | 100% / 99% | 7.4 / 13.2 |
| All | auroc | 75 / 77 | 0.9 / 1.6 | -0.0 / +0.7 | 99% / 97% | 5.3 / 9.6 |
| All | sensitivity | 75 / 77 | 2.0 / 4.4 | -0.4 / +1.1 | 100% / 97% | 13.1 / 21.8 |

### Quotes by source

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| `ham10000` | accuracy | 12 / 12 | 0.8 / 4.5 | -0.2 / +2.7 | 92% / 92% | 8.1 / 18.9 |
| `ham10000` | balanced_accuracy | 12 / 12 | 2.1 / 2.8 | +2.0 / +0.7 | 100% / 100% | 10.7 / 16.6 |
| `ham10000` | auroc | 12 / 12 | 1.6 / 2.6 | -0.2 / +1.9 | 92% / 92% | 8.4 / 15.7 |
| `ham10000` | sensitivity | 12 / 12 | 2.4 / 5.1 | -0.7 / +3.5 | 100% / 100% | 17.0 / 22.0 |
| `faces` | accuracy | 12 / 10 | 2.4 / 2.1 | -0.4 / +1.7 | 83% / 100% | 7.2 / 10.8 |
| `faces` | balanced_accuracy | 12 / 10 | 1.3 / 1.9 | -0.7 / +0.8 | 100% / 100% | 7.8 / 10.6 |
| `faces` | auroc | 12 / 10 | 1.3 / 1.9 | +0.9 / +1.6 | 92% / 100% | 5.7 / 11.9 |
| `faces` | sensitivity | 12 / 10 | 1.7 / 1.5 | +1.4 / +1.3 | 92% / 100% | 7.6 / 15.8 |
| `malaria` | accuracy | 10 / 12 | 0.5 / 0.8 | -0.3 / +0.5 | 100% / 100% | 5.9 / 8.8 |
| `malaria` | balanced_accuracy | 10 / 12 | 0.5 / 0.9 | -0.3 / +0.5 | 100% / 100% | 6.2 / 8.8 |
| `malaria` | auroc | 10 / 12 | 0.6 / 0.7 | -0.6 / +0.4 | 100% / 100% | 3.8 / 7.0 |
| `malaria` | sensitivity | 10 / 12 | 3.1 / 3.3 | -2.5 / +2.8 | 100% / 100% | 16.1 / 22.2 |
| `scenes` | accuracy | 12 / 12 | 0.6 / 0.9 | -0.2 / +0.3 | 92% / 100% | 4.7 / 8.5 |
| `scenes` | balanced_accuracy | 12 / 12 | 0.6 / 0.9 | -0.2 / +0.4 | 100% / 100% | 5.2 / 8.6 |
| `scenes` | auroc | 12 / 12 | 0.2 / 0.5 | -0.0 / +0.4 | 100% / 100% | 2.3 / 4.9 |
| `scenes` | sensitivity | 12 / 12 | 2.7 / 2.3 | -2.3 / +1.4 | 100% / 92% | 20.4 / 12.5 |
| `flows` | accuracy | 16 / 16 | 0.6 / 1.1 | -0.4 / +0.7 | 100% / 100% | 5.9 / 7.9 |
| `flows` | balanced_accuracy | 16 / 16 | 0.8 / 1.7 | -0.0 / +1.4 | 100% / 100% | 6.7 / 10.1 |
| `flows` | auroc | 16 / 16 | 0.4 / 1.4 | +0.2 / +1.0 | 100% / 100% | 4.7 / 9.0 |
| `flows` | sensitivity | 16 / 16 | 1.6 / 2.1 | +1.1 / +1.1 | 100% / 94% | 10.0 / 15.3 |
| `imaging` | accuracy | 14 / 14 | 0.3 / 2.4 | -0.1 / +1.1 | 100% / 100% | 3.0 / 13.2 |
| `imaging` | balanced_accuracy | 14 / 14 | 0.7 / 1.2 | +0.0 / +0.1 | 93% / 100% | 4.8 / 16.3 |
| `imaging` | auroc | 14 / 14 | 0.6 / 0.6 | -0.0 / -0.0 | 100% / 100% | 2.8 / 7.2 |
| `imaging` | sensitivity | 14 / 14 | 1.1 / 3.0 | -0.9 / -2.6 | 100% / 93% | 5.4 / 20.3 |
| `stages` | accuracy | 12 / 12 | 0.9 / 0.9 | -0.6 / -0.2 | 100% / 100% | 7.3 / 13.6 |
| `stages` | balanced_accuracy | 12 / 12 | 0.6 / 1.0 | -0.4 / -0.1 | 100% / 100% | 6.4 / 12.8 |
| `stages` | auroc | 12 / 12 | 0.5 / 0.6 | -0.3 / +0.4 | 100% / 100% | 6.0 / 12.5 |
| `stages` | sensitivity | 12 / 12 | 0.8 / 1.9 | -0.4 / -0.9 | 100% / 100% | 9.8 / 20.8 |
| `styles` | accuracy | 14 / 14 | 4.2 / 3.2 | -3.1 / -2.1 | 71% / 93% | 9.4 / 12.3 |
| `styles` | balanced_accuracy | 14 / 14 | 3.0 / 2.8 | -1.2 / -1.7 | 86% / 100% | 8.8 / 13.2 |
| `styles` | auroc | 14 / 14 | 2.5 / 1.6 | -2.1 / -1.5 | 79% / 100% | 5.3 / 6.2 |
| `styles` | sensitivity | 14 / 14 | 4.2 / 4.1 | -2.3 / -2.9 | 100% / 100% | 14.8 / 15.8 |
| `topics` | accuracy | 12 / 14 | 0.4 / 1.4 | -0.1 / +0.4 | 100% / 100% | 3.8 / 10.7 |
| `topics` | balanced_accuracy | 12 / 14 | 0.4 / 1.7 | +0.1 / +0.6 | 100% / 100% | 4.1 / 13.3 |
| `topics` | auroc | 12 / 14 | 0.8 / 1.0 | -0.7 / -0.5 | 92% / 100% | 3.3 / 9.0 |
| `topics` | sensitivity | 12 / 14 | 1.6 / 3.2 | +0.2 / -1.2 | 100% / 100% | 8.0 / 22.3 |
| `translations` | accuracy | 10 / 8 | 0.6 / 1.7 | +0.4 / -1.7 | 100% / 100% | 10.4 / 14.5 |
| `translations` | balanced_accuracy | 10 / 8 | 0.6 / 3.2 | -0.3 / -3.1 | 100% / 100% | 8.7 / 16.7 |
| `translations` | auroc | 10 / 8 | 0.6 / 1.2 | +0.3 / -1.2 | 100% / 100% | 6.0 / 9.1 |
| `translations` | sensitivity | 10 / 8 | 2.1 / 5.0 | +0.0 / -5.0 | 100% / 100% | 14.3 / 35.0 |

### Quotes by mix size

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| Up to 20,000 rows | accuracy | 4 / 4 | 0.4 / 1.8 | +0.3 / +1.1 | 100% / 100% | 7.2 / 13.7 |
| Up to 20,000 rows | balanced_accuracy | 4 / 4 | 1.1 / 2.1 | +1.0 / +2.1 | 100% / 100% | 10.3 / 15.6 |
| Up to 20,000 rows | auroc | 4 / 4 | 0.7 / 2.2 | -0.1 / +2.2 | 100% / 100% | 7.2 / 13.1 |
| Up to 20,000 rows | sensitivity | 4 / 4 | 3.0 / 5.4 | +2.0 / +5.4 | 100% / 100% | 16.3 / 19.0 |
| Up to 100,000 rows | accuracy | 102 / 99 | 1.2 / 1.8 | -0.5 / +0.7 | 94% / 99% | 6.7 / 11.6 |
| Up to 100,000 rows | balanced_accuracy | 102 / 99 | 1.0 / 1.6 | -0.1 / +0.1 | 99% / 100% | 7.0 / 12.0 |
| Up to 100,000 rows | auroc | 102 / 99 | 0.9 / 1.2 | -0.2 / +0.3 | 96% / 99% | 4.9 / 9.2 |
| Up to 100,000 rows | sensitivity | 102 / 99 | 2.1 / 3.1 | -0.7 / -0.2 | 99% / 98% | 12.3 / 19.3 |
| Up to 500,000 rows | accuracy | 14 / 18 | 1.0 / 1.7 | -0.6 / -0.5 | 93% / 100% | 5.4 / 11.3 |
| Up to 500,000 rows | balanced_accuracy | 14 / 18 | 0.8 / 2.1 | +0.0 / -0.2 | 100% / 100% | 5.9 / 13.6 |
| Up to 500,000 rows | auroc | 14 / 18 | 1.2 / 1.0 | -1.0 / -0.2 | 93% / 100% | 4.3 / 7.8 |
| Up to 500,000 rows | sensitivity | 14 / 18 | 2.1 / 3.0 | -0.3 / -1.0 | 100% / 94% | 11.2 / 21.1 |
| Up to 5,000,000 rows | accuracy | 4 / 3 | 2.6 / 5.7 | -2.5 / -5.4 | 75% / 67% | 5.3 / 17.3 |
| Up to 5,000,000 rows | balanced_accuracy | 4 / 3 | 3.0 / 4.1 | -1.0 / -3.6 | 50% / 100% | 5.3 / 23.5 |
| Up to 5,000,000 rows | auroc | 4 / 3 | 0.9 / 1.6 | -0.7 / -1.6 | 75% / 100% | 3.0 / 7.8 |
| Up to 5,000,000 rows | sensitivity | 4 / 3 | 1.7 / 2.2 | -1.7 / -2.2 | 100% / 100% | 7.0 / 22.0 |

### Markets under 85%

18 of 192 combinations of a market, model and metric.

| Market | Model | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ham10000-resnet18-cameras0 | MLP | auroc | 6 | 4.1 | +4.1 | 83% | 14.1 |
| ham10000-dinov2-cameras0 | Logistic | accuracy | 6 | 1.1 | -0.5 | 83% | 9.8 |
| ham10000-dinov2-cameras0 | Logistic | auroc | 6 | 2.5 | -0.5 | 83% | 8.8 |
| ham10000-dinov2-cameras0 | MLP | accuracy | 6 | 6.8 | +3.7 | 83% | 25.4 |
| faces-resnet18-cameras0 | Logistic | accuracy | 6 | 1.9 | +1.9 | 83% | 5.6 |
| faces-resnet18-cameras0 | Logistic | auroc | 6 | 1.8 | +1.8 | 83% | 5.7 |
| faces-resnet18-cameras0 | Logistic | sensitivity | 6 | 3.1 | +3.1 | 83% | 9.1 |
| scenes-dinov2-cameras0 | Logistic | accuracy | 6 | 1.0 | -0.6 | 83% | 6.8 |
| faces-resnet18-cameras1 | Logistic | accuracy | 6 | 2.8 | -2.7 | 83% | 8.8 |
| scenes-dinov2-cameras1 | MLP | sensitivity | 6 | 1.9 | +1.8 | 83% | 8.9 |
| imaging-cameras1 | MLP | sensitivity | 6 | 4.3 | -4.3 | 83% | 18.6 |
| flows-wide0 | MLP | sensitivity | 4 | 3.0 | +1.1 | 75% | 14.2 |
| topics-wide0 | Logistic | auroc | 4 | 1.8 | -1.8 | 75% | 4.7 |
| styles-wide0 | Logistic | accuracy | 4 | 12.2 | -12.2 | 0% | 16.2 |
| styles-wide0 | Logistic | balanced_accuracy | 4 | 7.2 | -5.6 | 50% | 13.3 |
| styles-wide0 | Logistic | auroc | 4 | 8.0 | -8.0 | 25% | 12.4 |
| styles-wide0 | MLP | accuracy | 4 | 8.9 | -8.9 | 75% | 18.2 |
| imaging-tall0 | Logistic | balanced_accuracy | 4 | 1.1 | +1.1 | 75% | 4.3 |

### Release 0.3.0 by source

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| `ham10000` | accuracy | 12 / 12 | 0.8 / 4.7 | -0.3 / +1.6 | 100% / 92% | 5.7 / 17.6 |
| `ham10000` | balanced_accuracy | 12 / 12 | 2.5 / 3.3 | +2.5 / +1.4 | 100% / 100% | 11.1 / 17.0 |
| `ham10000` | auroc | 12 / 12 | 1.7 / 2.8 | -0.1 / +2.2 | 92% / 75% | 7.2 / 16.8 |
| `ham10000` | sensitivity | 12 / 12 | 2.4 / 5.4 | -0.7 / +3.9 | 100% / 83% | 14.1 / 18.0 |
| `faces` | accuracy | 12 / 10 | 2.5 / 2.0 | -0.8 / +1.6 | 58% / 100% | 5.2 / 9.9 |
| `faces` | balanced_accuracy | 12 / 10 | 1.6 / 2.2 | -1.0 / +0.7 | 92% / 100% | 7.2 / 12.4 |
| `faces` | auroc | 12 / 10 | 1.4 / 2.1 | +1.1 / +2.0 | 83% / 100% | 5.8 / 12.1 |
| `faces` | sensitivity | 12 / 10 | 1.7 / 1.8 | +1.5 / +1.6 | 92% / 100% | 6.3 / 14.8 |
| `malaria` | accuracy | 10 / 12 | 0.6 / 0.9 | -0.5 / +0.4 | 100% / 100% | 4.0 / 7.0 |
| `malaria` | balanced_accuracy | 10 / 12 | 0.6 / 1.0 | -0.5 / +0.5 | 100% / 100% | 4.1 / 7.1 |
| `malaria` | auroc | 10 / 12 | 0.7 / 0.8 | -0.7 / +0.4 | 80% / 100% | 2.7 / 6.0 |
| `malaria` | sensitivity | 10 / 12 | 3.2 / 3.4 | -2.6 / +2.9 | 80% / 92% | 13.6 / 15.9 |
| `scenes` | accuracy | 12 / 12 | 0.6 / 1.0 | -0.4 / -0.7 | 92% / 100% | 3.0 / 11.4 |
| `scenes` | balanced_accuracy | 12 / 12 | 0.6 / 0.8 | -0.3 / -0.7 | 100% / 100% | 3.5 / 11.8 |
| `scenes` | auroc | 12 / 12 | 0.2 / 0.5 | +0.0 / +0.3 | 100% / 100% | 1.6 / 9.5 |
| `scenes` | sensitivity | 12 / 12 | 2.9 / 2.1 | -2.5 / +0.9 | 100% / 100% | 22.9 / 15.2 |
| `flows` | accuracy | 16 / 16 | 0.6 / 1.2 | -0.4 / +0.8 | 100% / 100% | 5.8 / 6.6 |
| `flows` | balanced_accuracy | 16 / 16 | 0.9 / 1.9 | +0.0 / +1.7 | 100% / 94% | 5.3 / 8.1 |
| `flows` | auroc | 16 / 16 | 0.5 / 1.5 | +0.2 / +1.2 | 100% / 94% | 6.7 / 8.4 |
| `flows` | sensitivity | 16 / 16 | 1.6 / 2.2 | +1.3 / +1.4 | 100% / 94% | 9.9 / 12.8 |
| `imaging` | accuracy | 14 / 14 | 0.3 / 2.5 | -0.0 / +1.1 | 100% / 93% | 2.1 / 10.2 |
| `imaging` | balanced_accuracy | 14 / 14 | 0.7 / 1.4 | -0.0 / +0.4 | 86% / 100% | 4.1 / 12.9 |
| `imaging` | auroc | 14 / 14 | 0.6 / 0.6 | -0.0 / +0.1 | 100% / 100% | 2.6 / 6.9 |
| `imaging` | sensitivity | 14 / 14 | 1.1 / 3.2 | -0.9 / -2.6 | 93% / 100% | 4.7 / 16.2 |
| `stages` | accuracy | 12 / 12 | 0.9 / 1.0 | -0.4 / -0.7 | 92% / 100% | 4.9 / 11.6 |
| `stages` | balanced_accuracy | 12 / 12 | 0.6 / 1.2 | -0.3 / -0.4 | 100% / 100% | 5.0 / 12.1 |
| `stages` | auroc | 12 / 12 | 0.5 / 0.6 | -0.3 / +0.1 | 100% / 100% | 6.9 / 15.0 |
| `stages` | sensitivity | 12 / 12 | 0.8 / 1.8 | -0.6 / -1.4 | 100% / 100% | 5.4 / 17.2 |
| `styles` | accuracy | 14 / 14 | 4.1 / 4.0 | -3.3 / -3.3 | 64% / 57% | 6.9 / 10.3 |
| `styles` | balanced_accuracy | 14 / 14 | 2.9 / 3.3 | -1.3 / -2.6 | 79% / 86% | 7.2 / 11.1 |
| `styles` | auroc | 14 / 14 | 2.6 / 2.1 | -2.3 / -2.0 | 71% / 86% | 4.0 / 7.1 |
| `styles` | sensitivity | 14 / 14 | 4.2 / 5.0 | -2.4 / -4.0 | 79% / 86% | 10.5 / 12.5 |
| `topics` | accuracy | 12 / 14 | 0.4 / 1.3 | +0.0 / +0.6 | 100% / 100% | 3.2 / 8.1 |
| `topics` | balanced_accuracy | 12 / 14 | 0.5 / 1.7 | +0.2 / +1.0 | 100% / 100% | 4.8 / 10.6 |
| `topics` | auroc | 12 / 14 | 0.7 / 1.0 | -0.5 / -0.3 | 100% / 100% | 3.7 / 8.2 |
| `topics` | sensitivity | 12 / 14 | 1.5 / 2.6 | +0.5 / -0.9 | 83% / 100% | 7.8 / 19.3 |
| `translations` | accuracy | 10 / 8 | 1.0 / 2.6 | +0.7 / -2.6 | 100% / 88% | 6.4 / 8.6 |
| `translations` | balanced_accuracy | 10 / 8 | 0.6 / 4.2 | -0.2 / -4.0 | 100% / 62% | 5.6 / 9.2 |
| `translations` | auroc | 10 / 8 | 0.6 / 1.4 | +0.3 / -1.4 | 100% / 75% | 5.6 / 5.7 |
| `translations` | sensitivity | 10 / 8 | 2.1 / 6.3 | +0.1 / -6.3 | 100% / 62% | 10.1 / 15.0 |

## Second scoring: estimator `8-bc7f509d`, fast and simulated

The same 24 markets, enrolled again with mixtures, at `9e0daaf3`. No request failed. The first scoring had shown `styles-wide0`, and method 8 was
designed against the same kind of failure on unsealed wide families. So `styles` is no longer a wholly unseen case.

Both estimates meet their floors for the MAE over all sources. **Both miss the floor for width**: 7.6 times the MAE for the fast estimate, and 6.9 for the simulated one.
They cover 95 to 100%, and still 11 and 14 of 192 combinations of market, model and metric have one or more misses in their two to six quotes.

### Fast: quotes

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| All | accuracy | 124 / 124 | 0.9 / 1.6 | -0.1 / +0.6 | 98% / 100% | 6.9 / 13.4 |
| All | balanced_accuracy | 124 / 124 | 0.9 / 1.8 | -0.1 / -0.2 | 98% / 100% | 6.9 / 13.9 |
| All | auroc | 124 / 124 | 0.7 / 1.2 | +0.1 / +0.3 | 97% / 100% | 4.7 / 9.6 |
| All | sensitivity | 124 / 124 | 1.9 / 2.6 | -0.3 / -0.0 | 98% / 99% | 11.7 / 20.9 |

### Fast: quotes by source

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| `ham10000` | accuracy | 12 / 12 | 1.1 / 3.1 | -0.1 / +2.6 | 100% / 100% | 7.9 / 19.2 |
| `ham10000` | balanced_accuracy | 12 / 12 | 2.0 / 1.9 | +0.8 / -0.8 | 92% / 100% | 9.9 / 15.6 |
| `ham10000` | auroc | 12 / 12 | 1.4 / 2.4 | +0.2 / +1.6 | 100% / 100% | 7.7 / 16.9 |
| `ham10000` | sensitivity | 12 / 12 | 2.5 / 3.1 | -0.4 / +0.6 | 100% / 100% | 16.5 / 22.0 |
| `faces` | accuracy | 12 / 10 | 2.5 / 2.5 | -0.4 / +1.0 | 75% / 100% | 6.8 / 14.4 |
| `faces` | balanced_accuracy | 12 / 10 | 1.4 / 1.9 | -0.8 / -0.1 | 100% / 100% | 8.6 / 12.7 |
| `faces` | auroc | 12 / 10 | 1.2 / 2.0 | +1.0 / +1.2 | 75% / 100% | 5.1 / 16.1 |
| `faces` | sensitivity | 12 / 10 | 2.2 / 2.3 | +0.8 / +1.2 | 92% / 100% | 8.0 / 20.5 |
| `malaria` | accuracy | 10 / 12 | 0.3 / 0.7 | +0.2 / +0.3 | 100% / 100% | 6.0 / 9.5 |
| `malaria` | balanced_accuracy | 10 / 12 | 0.4 / 1.1 | +0.1 / +0.8 | 100% / 100% | 6.7 / 10.7 |
| `malaria` | auroc | 10 / 12 | 0.5 / 1.0 | -0.3 / +0.8 | 100% / 100% | 3.4 / 6.2 |
| `malaria` | sensitivity | 10 / 12 | 3.3 / 2.6 | -2.9 / +2.1 | 100% / 100% | 15.6 / 25.4 |
| `scenes` | accuracy | 12 / 12 | 0.4 / 1.1 | -0.1 / +0.6 | 100% / 100% | 4.7 / 9.2 |
| `scenes` | balanced_accuracy | 12 / 12 | 0.4 / 1.2 | -0.1 / +0.7 | 100% / 100% | 5.7 / 9.3 |
| `scenes` | auroc | 12 / 12 | 0.2 / 0.6 | +0.1 / +0.4 | 100% / 100% | 2.3 / 4.4 |
| `scenes` | sensitivity | 12 / 12 | 3.6 / 2.9 | -1.2 / +2.3 | 100% / 100% | 17.8 / 13.6 |
| `flows` | accuracy | 16 / 16 | 0.9 / 1.4 | -0.2 / +0.9 | 100% / 100% | 9.0 / 9.9 |
| `flows` | balanced_accuracy | 16 / 16 | 0.7 / 1.6 | -0.5 / +1.0 | 100% / 100% | 6.0 / 11.5 |
| `flows` | auroc | 16 / 16 | 0.5 / 1.6 | +0.2 / +1.0 | 100% / 100% | 5.4 / 9.6 |
| `flows` | sensitivity | 16 / 16 | 1.5 / 1.7 | +0.2 / +0.8 | 100% / 100% | 10.0 / 16.8 |
| `imaging` | accuracy | 14 / 14 | 0.4 / 2.7 | -0.2 / +0.2 | 100% / 100% | 3.5 / 18.4 |
| `imaging` | balanced_accuracy | 14 / 14 | 0.8 / 2.2 | -0.1 / -1.4 | 93% / 100% | 4.5 / 18.0 |
| `imaging` | auroc | 14 / 14 | 0.7 / 1.2 | -0.1 / -0.4 | 100% / 100% | 2.9 / 7.7 |
| `imaging` | sensitivity | 14 / 14 | 1.4 / 3.6 | -1.1 / -2.9 | 93% / 93% | 6.1 / 20.8 |
| `stages` | accuracy | 12 / 12 | 0.8 / 1.5 | -0.3 / +0.9 | 100% / 100% | 7.6 / 14.9 |
| `stages` | balanced_accuracy | 12 / 12 | 0.6 / 1.0 | -0.2 / +0.2 | 100% / 100% | 6.9 / 14.5 |
| `stages` | auroc | 12 / 12 | 0.4 / 0.7 | -0.2 / +0.2 | 100% / 100% | 6.0 / 12.4 |
| `stages` | sensitivity | 12 / 12 | 0.7 / 1.5 | +0.1 / -0.6 | 100% / 100% | 9.9 / 20.5 |
| `styles` | accuracy | 14 / 14 | 1.2 / 0.8 | +0.7 / +0.4 | 100% / 100% | 9.2 / 13.1 |
| `styles` | balanced_accuracy | 14 / 14 | 1.6 / 1.8 | +0.2 / +1.0 | 93% / 100% | 9.1 / 16.6 |
| `styles` | auroc | 14 / 14 | 0.5 / 0.2 | +0.3 / -0.1 | 100% / 100% | 4.9 / 6.4 |
| `styles` | sensitivity | 14 / 14 | 1.9 / 1.6 | +1.3 / +1.0 | 100% / 100% | 14.2 / 17.4 |
| `topics` | accuracy | 12 / 14 | 0.5 / 1.3 | -0.2 / -0.3 | 100% / 100% | 3.6 / 11.8 |
| `topics` | balanced_accuracy | 12 / 14 | 0.4 / 1.9 | -0.2 / -1.1 | 100% / 100% | 3.7 / 13.3 |
| `topics` | auroc | 12 / 14 | 0.8 / 0.8 | -0.6 / -0.5 | 92% / 100% | 3.1 / 8.6 |
| `topics` | sensitivity | 12 / 14 | 1.0 / 2.9 | +0.3 / -1.0 | 100% / 100% | 7.3 / 24.9 |
| `translations` | accuracy | 10 / 8 | 0.5 / 1.4 | -0.3 / -1.1 | 100% / 100% | 10.8 / 15.1 |
| `translations` | balanced_accuracy | 10 / 8 | 1.0 / 3.3 | -0.7 / -3.1 | 100% / 100% | 9.2 / 17.3 |
| `translations` | auroc | 10 / 8 | 0.5 / 1.5 | +0.1 / -1.5 | 100% / 100% | 5.9 / 9.2 |
| `translations` | sensitivity | 10 / 8 | 1.9 / 5.2 | -0.7 / -5.0 | 100% / 100% | 13.5 / 32.1 |

### Fast: quotes by mix size

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| Up to 20,000 rows | accuracy | 4 / 4 | 0.6 / 0.9 | +0.1 / +0.9 | 100% / 100% | 6.2 / 12.7 |
| Up to 20,000 rows | balanced_accuracy | 4 / 4 | 1.0 / 0.9 | -0.3 / -0.5 | 100% / 100% | 9.7 / 14.2 |
| Up to 20,000 rows | auroc | 4 / 4 | 0.9 / 1.6 | +0.1 / +1.6 | 100% / 100% | 6.5 / 14.3 |
| Up to 20,000 rows | sensitivity | 4 / 4 | 2.1 / 2.0 | +0.9 / +2.0 | 100% / 100% | 15.3 / 18.4 |
| Up to 100,000 rows | accuracy | 102 / 99 | 0.9 / 1.6 | -0.1 / +0.8 | 97% / 100% | 7.3 / 13.2 |
| Up to 100,000 rows | balanced_accuracy | 102 / 99 | 0.9 / 1.5 | -0.1 / -0.0 | 99% / 100% | 7.1 / 13.1 |
| Up to 100,000 rows | auroc | 102 / 99 | 0.6 / 1.1 | +0.1 / +0.4 | 97% / 100% | 4.7 / 9.6 |
| Up to 100,000 rows | sensitivity | 102 / 99 | 2.0 / 2.6 | -0.5 / +0.1 | 99% / 99% | 11.7 / 20.3 |
| Up to 500,000 rows | accuracy | 14 / 18 | 0.8 / 1.8 | +0.1 / +0.0 | 100% / 100% | 5.0 / 14.3 |
| Up to 500,000 rows | balanced_accuracy | 14 / 18 | 0.6 / 2.4 | -0.1 / +0.1 | 100% / 100% | 5.7 / 16.1 |
| Up to 500,000 rows | auroc | 14 / 18 | 0.8 / 1.2 | -0.4 / -0.0 | 93% / 100% | 4.3 / 8.5 |
| Up to 500,000 rows | sensitivity | 14 / 18 | 1.7 / 3.1 | +0.9 / -0.7 | 93% / 100% | 11.8 / 24.9 |
| Up to 5,000,000 rows | accuracy | 4 / 3 | 0.2 / 2.2 | -0.2 / -2.2 | 100% / 100% | 5.5 / 16.5 |
| Up to 5,000,000 rows | balanced_accuracy | 4 / 3 | 2.7 / 5.8 | -0.4 / -5.8 | 50% / 100% | 5.8 / 26.8 |
| Up to 5,000,000 rows | auroc | 4 / 3 | 0.4 / 2.3 | -0.2 / -2.3 | 100% / 100% | 3.0 / 7.7 |
| Up to 5,000,000 rows | sensitivity | 4 / 3 | 1.2 / 3.0 | -1.2 / -3.0 | 100% / 100% | 6.5 / 20.7 |

### Fast: markets under 85%

11 of 192 combinations of a market, model and metric.

| Market | Model | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ham10000-dinov2-cameras0 | Logistic | balanced_accuracy | 6 | 2.8 | +2.8 | 83% | 10.3 |
| faces-resnet18-cameras0 | Logistic | accuracy | 6 | 2.0 | +2.0 | 67% | 5.3 |
| faces-resnet18-cameras0 | Logistic | auroc | 6 | 1.6 | +1.4 | 67% | 5.2 |
| faces-resnet18-cameras0 | Logistic | sensitivity | 6 | 3.0 | +1.7 | 83% | 9.6 |
| faces-resnet18-cameras1 | Logistic | accuracy | 6 | 3.1 | -2.7 | 83% | 8.2 |
| faces-resnet18-cameras1 | Logistic | auroc | 6 | 0.8 | +0.6 | 83% | 5.0 |
| imaging-cameras0 | Logistic | sensitivity | 6 | 1.6 | -1.3 | 83% | 6.8 |
| imaging-cameras1 | MLP | sensitivity | 6 | 4.0 | -4.0 | 83% | 19.9 |
| topics-wide0 | Logistic | auroc | 4 | 1.7 | -1.7 | 75% | 4.5 |
| styles-wide0 | Logistic | balanced_accuracy | 4 | 2.3 | -1.4 | 75% | 14.2 |
| imaging-tall0 | Logistic | balanced_accuracy | 4 | 1.2 | +1.2 | 75% | 4.1 |

### Simulated: quotes

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| All | accuracy | 124 / 124 | 0.8 / 1.2 | -0.1 / +0.0 | 98% / 99% | 5.7 / 8.7 |
| All | balanced_accuracy | 124 / 124 | 0.8 / 1.4 | -0.2 / -0.7 | 100% / 99% | 6.1 / 10.0 |
| All | auroc | 124 / 124 | 0.6 / 0.9 | -0.1 / -0.3 | 98% / 99% | 3.9 / 6.5 |
| All | sensitivity | 124 / 124 | 1.8 / 2.2 | -0.7 / -0.9 | 95% / 99% | 9.8 / 16.0 |

### Simulated: quotes by source

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| `ham10000` | accuracy | 12 / 12 | 1.1 / 2.4 | +0.1 / +2.3 | 100% / 92% | 5.8 / 11.1 |
| `ham10000` | balanced_accuracy | 12 / 12 | 1.9 / 2.9 | -0.7 / -2.5 | 100% / 100% | 11.4 / 13.1 |
| `ham10000` | auroc | 12 / 12 | 1.3 / 2.2 | -0.2 / -0.7 | 92% / 100% | 6.5 / 12.2 |
| `ham10000` | sensitivity | 12 / 12 | 3.9 / 1.6 | -1.1 / +0.5 | 92% / 100% | 15.4 / 17.5 |
| `faces` | accuracy | 12 / 10 | 1.5 / 1.1 | +0.6 / +0.9 | 75% / 100% | 6.4 / 11.0 |
| `faces` | balanced_accuracy | 12 / 10 | 0.9 / 1.4 | -0.2 / -0.2 | 100% / 100% | 6.9 / 11.0 |
| `faces` | auroc | 12 / 10 | 1.0 / 0.9 | +0.9 / +0.3 | 92% / 100% | 5.0 / 10.1 |
| `faces` | sensitivity | 12 / 10 | 1.8 / 1.6 | +0.5 / +0.5 | 83% / 100% | 7.7 / 16.7 |
| `malaria` | accuracy | 10 / 12 | 0.3 / 1.1 | -0.0 / -1.0 | 100% / 100% | 5.0 / 5.9 |
| `malaria` | balanced_accuracy | 10 / 12 | 0.3 / 0.8 | -0.2 / -0.8 | 100% / 100% | 5.0 / 7.2 |
| `malaria` | auroc | 10 / 12 | 0.5 / 0.8 | -0.5 / -0.8 | 100% / 100% | 3.4 / 5.4 |
| `malaria` | sensitivity | 10 / 12 | 2.8 / 3.0 | -2.8 / -2.5 | 100% / 100% | 12.3 / 19.6 |
| `scenes` | accuracy | 12 / 12 | 0.5 / 0.9 | -0.2 / +0.6 | 100% / 100% | 3.8 / 5.9 |
| `scenes` | balanced_accuracy | 12 / 12 | 0.5 / 1.0 | -0.3 / +0.7 | 100% / 100% | 4.3 / 6.8 |
| `scenes` | auroc | 12 / 12 | 0.2 / 0.3 | +0.0 / +0.3 | 100% / 100% | 2.0 / 3.3 |
| `scenes` | sensitivity | 12 / 12 | 4.2 / 1.5 | -1.9 / +0.7 | 100% / 100% | 14.4 / 12.0 |
| `flows` | accuracy | 16 / 16 | 1.0 / 0.5 | -0.7 / +0.1 | 100% / 100% | 9.1 / 6.9 |
| `flows` | balanced_accuracy | 16 / 16 | 0.7 / 0.7 | -0.2 / +0.3 | 100% / 100% | 7.7 / 8.8 |
| `flows` | auroc | 16 / 16 | 0.5 / 0.6 | -0.3 / +0.3 | 100% / 100% | 5.7 / 6.9 |
| `flows` | sensitivity | 16 / 16 | 1.2 / 1.5 | -0.3 / +0.1 | 100% / 100% | 9.7 / 12.7 |
| `imaging` | accuracy | 14 / 14 | 0.4 / 1.6 | -0.1 / -1.0 | 100% / 100% | 3.0 / 11.0 |
| `imaging` | balanced_accuracy | 14 / 14 | 0.7 / 2.2 | +0.1 / -1.9 | 100% / 93% | 3.8 / 11.2 |
| `imaging` | auroc | 14 / 14 | 0.5 / 1.1 | -0.4 / -1.0 | 100% / 93% | 2.5 / 5.8 |
| `imaging` | sensitivity | 14 / 14 | 1.2 / 4.1 | -1.0 / -4.0 | 86% / 93% | 4.7 / 16.1 |
| `stages` | accuracy | 12 / 12 | 0.6 / 1.1 | +0.3 / +1.0 | 100% / 100% | 6.0 / 9.7 |
| `stages` | balanced_accuracy | 12 / 12 | 0.4 / 1.1 | +0.1 / +0.9 | 100% / 100% | 5.0 / 10.2 |
| `stages` | auroc | 12 / 12 | 0.3 / 0.8 | +0.1 / +0.8 | 100% / 100% | 3.8 / 7.6 |
| `stages` | sensitivity | 12 / 12 | 0.4 / 1.1 | -0.1 / +0.7 | 100% / 100% | 6.7 / 14.6 |
| `styles` | accuracy | 14 / 14 | 1.1 / 1.2 | -0.2 / -0.6 | 100% / 100% | 6.7 / 8.2 |
| `styles` | balanced_accuracy | 14 / 14 | 1.4 / 1.1 | -0.4 / -0.4 | 100% / 100% | 7.1 / 11.1 |
| `styles` | auroc | 14 / 14 | 0.4 / 0.2 | -0.4 / -0.1 | 100% / 100% | 3.7 / 3.2 |
| `styles` | sensitivity | 14 / 14 | 0.8 / 1.1 | -0.1 / -0.5 | 100% / 100% | 11.4 / 12.9 |
| `topics` | accuracy | 12 / 14 | 0.5 / 0.9 | -0.2 / -0.4 | 100% / 100% | 3.0 / 7.7 |
| `topics` | balanced_accuracy | 12 / 14 | 0.5 / 0.9 | -0.3 / -0.3 | 100% / 100% | 3.0 / 9.3 |
| `topics` | auroc | 12 / 14 | 0.7 / 0.6 | -0.6 / -0.5 | 92% / 100% | 2.4 / 5.5 |
| `topics` | sensitivity | 12 / 14 | 0.8 / 2.0 | -0.3 / -0.7 | 92% / 100% | 6.2 / 17.0 |
| `translations` | accuracy | 10 / 8 | 0.6 / 1.4 | +0.2 / -1.4 | 100% / 100% | 8.1 / 10.9 |
| `translations` | balanced_accuracy | 10 / 8 | 0.6 / 3.2 | -0.2 / -3.2 | 100% / 100% | 6.8 / 12.0 |
| `translations` | auroc | 10 / 8 | 0.3 / 1.7 | -0.1 / -1.7 | 100% / 100% | 4.0 / 6.7 |
| `translations` | sensitivity | 10 / 8 | 1.2 / 4.8 | -0.6 / -4.8 | 100% / 100% | 10.4 / 25.2 |

### Simulated: quotes by mix size

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| Up to 20,000 rows | accuracy | 4 / 4 | 0.8 / 0.5 | -0.5 / +0.1 | 100% / 100% | 5.0 / 7.9 |
| Up to 20,000 rows | balanced_accuracy | 4 / 4 | 1.8 / 1.5 | -1.8 / -1.5 | 100% / 100% | 11.0 / 11.3 |
| Up to 20,000 rows | auroc | 4 / 4 | 1.0 / 0.7 | -0.6 / -0.7 | 100% / 100% | 5.9 / 12.1 |
| Up to 20,000 rows | sensitivity | 4 / 4 | 3.7 / 0.3 | -0.7 / -0.1 | 100% / 100% | 14.7 / 16.0 |
| Up to 100,000 rows | accuracy | 102 / 99 | 0.8 / 1.2 | -0.0 / +0.2 | 97% / 99% | 6.1 / 8.7 |
| Up to 100,000 rows | balanced_accuracy | 102 / 99 | 0.8 / 1.4 | -0.2 / -0.5 | 100% / 100% | 6.2 / 9.7 |
| Up to 100,000 rows | auroc | 102 / 99 | 0.5 / 0.9 | -0.1 / -0.2 | 98% / 100% | 4.1 / 6.6 |
| Up to 100,000 rows | sensitivity | 102 / 99 | 1.8 / 2.1 | -0.8 / -0.8 | 96% / 99% | 9.9 / 15.7 |
| Up to 500,000 rows | accuracy | 14 / 18 | 0.5 / 1.2 | -0.0 / -0.6 | 100% / 100% | 4.0 / 8.5 |
| Up to 500,000 rows | balanced_accuracy | 14 / 18 | 0.6 / 1.6 | -0.3 / -0.7 | 100% / 100% | 4.5 / 11.0 |
| Up to 500,000 rows | auroc | 14 / 18 | 0.6 / 0.8 | -0.5 / -0.3 | 93% / 100% | 3.0 / 5.5 |
| Up to 500,000 rows | sensitivity | 14 / 18 | 1.0 / 2.5 | -0.1 / -1.3 | 93% / 100% | 9.0 / 17.7 |
| Up to 5,000,000 rows | accuracy | 4 / 3 | 0.7 / 2.3 | -0.7 / -2.3 | 100% / 100% | 4.1 / 8.2 |
| Up to 5,000,000 rows | balanced_accuracy | 4 / 3 | 1.6 / 3.4 | -0.1 / -3.4 | 100% / 67% | 5.0 / 11.4 |
| Up to 5,000,000 rows | auroc | 4 / 3 | 0.4 / 1.5 | -0.4 / -1.5 | 100% / 67% | 2.1 / 4.5 |
| Up to 5,000,000 rows | sensitivity | 4 / 3 | 1.2 / 5.6 | -1.2 / -5.0 | 75% / 100% | 4.2 / 14.3 |

### Simulated: markets under 85%

14 of 192 combinations of a market, model and metric.

| Market | Model | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ham10000-dinov2-cameras0 | Logistic | auroc | 6 | 2.0 | -0.3 | 83% | 6.8 |
| ham10000-dinov2-cameras0 | Logistic | sensitivity | 6 | 4.6 | -2.3 | 83% | 16.2 |
| ham10000-dinov2-cameras0 | MLP | accuracy | 6 | 3.8 | +3.6 | 83% | 14.8 |
| faces-resnet18-cameras0 | Logistic | accuracy | 6 | 2.1 | +2.1 | 50% | 4.8 |
| faces-resnet18-cameras0 | Logistic | auroc | 6 | 1.5 | +1.5 | 83% | 5.0 |
| faces-resnet18-cameras0 | Logistic | sensitivity | 6 | 2.4 | +1.7 | 83% | 9.2 |
| faces-resnet18-cameras1 | Logistic | sensitivity | 6 | 1.2 | -0.7 | 83% | 6.3 |
| imaging-cameras0 | Logistic | sensitivity | 6 | 1.1 | -0.9 | 83% | 5.4 |
| imaging-cameras1 | MLP | sensitivity | 6 | 4.3 | -4.2 | 83% | 14.4 |
| topics-cameras0 | Logistic | sensitivity | 2 | 1.3 | -1.3 | 50% | 5.3 |
| topics-wide0 | Logistic | auroc | 4 | 1.5 | -1.5 | 75% | 3.5 |
| imaging-tall0 | Logistic | sensitivity | 4 | 1.0 | -0.6 | 75% | 2.9 |
| imaging-tall0 | MLP | balanced_accuracy | 4 | 3.4 | -3.4 | 75% | 10.0 |
| imaging-tall0 | MLP | auroc | 4 | 1.2 | -1.2 | 75% | 4.1 |

## Third scoring: estimator `9-23a2598a`

The clusters and the privacy noise of the second scoring, at `332a966b`. No request failed. The second scoring had been read before this fit was made, and the fit's new
family `bimodal` resembles the sealed `folded`, which is not among these markets. The two new metrics were not scored.

Errors are about those of method 8. Intervals are a little narrower, at 7.2 and 6.9 times the MAE, and **still miss the floor of 6**. More combinations fall under 85%.
MLP intervals hold 98 to 100%, so they are the wasteful ones.

### Third, fast: quotes

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| All | accuracy | 124 / 124 | 0.9 / 1.7 | -0.1 / +0.5 | 97% / 99% | 6.5 / 13.2 |
| All | balanced_accuracy | 124 / 124 | 1.0 / 1.7 | -0.1 / -0.2 | 99% / 100% | 7.0 / 14.1 |
| All | auroc | 124 / 124 | 0.7 / 1.2 | +0.0 / +0.3 | 95% / 99% | 4.5 / 9.4 |
| All | sensitivity | 124 / 124 | 2.0 / 2.7 | -0.3 / +0.0 | 94% / 100% | 10.1 / 20.4 |

### Third, fast: quotes by source

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| `ham10000` | accuracy | 12 / 12 | 1.1 / 3.3 | -0.0 / +2.9 | 100% / 92% | 8.0 / 18.1 |
| `ham10000` | balanced_accuracy | 12 / 12 | 1.8 / 1.9 | +1.0 / -0.9 | 100% / 100% | 11.0 / 15.3 |
| `ham10000` | auroc | 12 / 12 | 1.5 / 2.8 | +0.4 / +2.1 | 100% / 92% | 7.4 / 12.6 |
| `ham10000` | sensitivity | 12 / 12 | 2.6 / 3.6 | -0.7 / +1.3 | 100% / 100% | 14.2 / 19.6 |
| `faces` | accuracy | 12 / 10 | 2.5 / 2.5 | -0.3 / +0.3 | 75% / 100% | 6.2 / 11.8 |
| `faces` | balanced_accuracy | 12 / 10 | 1.4 / 1.8 | -0.7 / -0.5 | 100% / 100% | 7.0 / 11.6 |
| `faces` | auroc | 12 / 10 | 1.3 / 1.8 | +1.1 / +0.8 | 75% / 100% | 5.3 / 12.0 |
| `faces` | sensitivity | 12 / 10 | 2.4 / 2.3 | +1.1 / +0.7 | 75% / 100% | 6.3 / 16.4 |
| `malaria` | accuracy | 10 / 12 | 0.4 / 0.9 | +0.1 / +0.4 | 100% / 100% | 5.9 / 9.5 |
| `malaria` | balanced_accuracy | 10 / 12 | 0.5 / 1.2 | +0.1 / +0.8 | 100% / 100% | 6.5 / 10.4 |
| `malaria` | auroc | 10 / 12 | 0.5 / 1.1 | -0.5 / +0.8 | 100% / 100% | 3.3 / 7.0 |
| `malaria` | sensitivity | 10 / 12 | 3.6 / 2.5 | -3.3 / +1.9 | 80% / 100% | 12.2 / 22.0 |
| `scenes` | accuracy | 12 / 12 | 0.3 / 1.0 | -0.2 / +0.5 | 100% / 100% | 4.4 / 9.0 |
| `scenes` | balanced_accuracy | 12 / 12 | 0.4 / 1.2 | -0.2 / +0.6 | 100% / 100% | 5.4 / 9.4 |
| `scenes` | auroc | 12 / 12 | 0.2 / 0.5 | -0.0 / +0.4 | 100% / 100% | 1.9 / 5.4 |
| `scenes` | sensitivity | 12 / 12 | 3.5 / 2.9 | -1.5 / +2.3 | 100% / 100% | 14.5 / 14.6 |
| `flows` | accuracy | 16 / 16 | 0.9 / 1.3 | -0.3 / +0.7 | 100% / 100% | 7.1 / 9.1 |
| `flows` | balanced_accuracy | 16 / 16 | 0.8 / 1.7 | -0.4 / +1.1 | 100% / 100% | 6.1 / 12.1 |
| `flows` | auroc | 16 / 16 | 0.5 / 1.7 | +0.2 / +1.1 | 100% / 100% | 5.4 / 10.4 |
| `flows` | sensitivity | 16 / 16 | 1.5 / 1.8 | +0.4 / +0.9 | 100% / 100% | 9.4 / 17.2 |
| `imaging` | accuracy | 14 / 14 | 0.4 / 2.9 | -0.2 / +0.7 | 100% / 100% | 3.6 / 16.1 |
| `imaging` | balanced_accuracy | 14 / 14 | 0.9 / 2.1 | -0.1 / -1.1 | 93% / 100% | 4.8 / 16.9 |
| `imaging` | auroc | 14 / 14 | 0.7 / 1.2 | -0.1 / -0.3 | 93% / 100% | 2.7 / 8.1 |
| `imaging` | sensitivity | 14 / 14 | 1.4 / 3.4 | -1.2 / -2.6 | 93% / 100% | 5.7 / 22.0 |
| `stages` | accuracy | 12 / 12 | 0.8 / 0.9 | -0.3 / +0.5 | 100% / 100% | 8.3 / 15.8 |
| `stages` | balanced_accuracy | 12 / 12 | 0.6 / 0.5 | +0.1 / -0.1 | 100% / 100% | 7.8 / 16.6 |
| `stages` | auroc | 12 / 12 | 0.5 / 0.6 | -0.3 / +0.1 | 100% / 100% | 6.2 / 14.5 |
| `stages` | sensitivity | 12 / 12 | 0.8 / 1.7 | +0.2 / -0.9 | 100% / 100% | 8.0 / 24.7 |
| `styles` | accuracy | 14 / 14 | 1.1 / 1.0 | +0.7 / +0.4 | 93% / 100% | 9.1 / 13.6 |
| `styles` | balanced_accuracy | 14 / 14 | 1.6 / 1.7 | +0.4 / +1.1 | 100% / 100% | 9.1 / 15.5 |
| `styles` | auroc | 14 / 14 | 0.5 / 0.2 | +0.3 / +0.1 | 100% / 100% | 4.5 / 4.7 |
| `styles` | sensitivity | 14 / 14 | 1.9 / 1.9 | +1.4 / +1.4 | 100% / 100% | 13.3 / 15.1 |
| `topics` | accuracy | 12 / 14 | 0.5 / 1.5 | -0.1 / -0.5 | 100% / 100% | 3.6 / 11.8 |
| `topics` | balanced_accuracy | 12 / 14 | 0.4 / 1.9 | -0.1 / -1.2 | 100% / 100% | 4.0 / 12.8 |
| `topics` | auroc | 12 / 14 | 0.8 / 0.9 | -0.7 / -0.9 | 83% / 100% | 3.1 / 9.2 |
| `topics` | sensitivity | 12 / 14 | 1.1 / 2.6 | +0.3 / -1.4 | 92% / 100% | 7.0 / 22.0 |
| `translations` | accuracy | 10 / 8 | 0.7 / 1.3 | -0.3 / -1.0 | 100% / 100% | 9.6 / 20.2 |
| `translations` | balanced_accuracy | 10 / 8 | 1.1 / 3.1 | -0.7 / -3.0 | 100% / 100% | 9.2 / 23.4 |
| `translations` | auroc | 10 / 8 | 0.5 / 1.3 | -0.0 / -1.3 | 100% / 100% | 5.7 / 12.1 |
| `translations` | sensitivity | 10 / 8 | 1.8 / 4.9 | -0.7 / -4.7 | 100% / 100% | 11.6 / 36.2 |

### Third, fast: quotes by mix size

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| Up to 20,000 rows | accuracy | 4 / 4 | 0.4 / 1.1 | +0.2 / +1.1 | 100% / 100% | 6.1 / 9.9 |
| Up to 20,000 rows | balanced_accuracy | 4 / 4 | 0.9 / 0.9 | -0.2 / -0.6 | 100% / 100% | 9.9 / 13.9 |
| Up to 20,000 rows | auroc | 4 / 4 | 0.9 / 2.2 | +0.2 / +2.1 | 100% / 100% | 6.5 / 12.4 |
| Up to 20,000 rows | sensitivity | 4 / 4 | 2.5 / 2.9 | +0.4 / +2.9 | 100% / 100% | 13.5 / 17.1 |
| Up to 100,000 rows | accuracy | 102 / 99 | 0.9 / 1.7 | -0.1 / +0.7 | 97% / 99% | 6.8 / 13.1 |
| Up to 100,000 rows | balanced_accuracy | 102 / 99 | 0.9 / 1.5 | -0.1 / -0.1 | 100% / 100% | 7.0 / 13.6 |
| Up to 100,000 rows | auroc | 102 / 99 | 0.7 / 1.1 | +0.1 / +0.4 | 96% / 99% | 4.5 / 9.4 |
| Up to 100,000 rows | sensitivity | 102 / 99 | 2.0 / 2.5 | -0.5 / +0.1 | 94% / 100% | 9.9 / 19.7 |
| Up to 500,000 rows | accuracy | 14 / 18 | 0.8 / 1.8 | +0.1 / -0.1 | 93% / 100% | 5.2 / 14.4 |
| Up to 500,000 rows | balanced_accuracy | 14 / 18 | 0.6 / 2.3 | +0.1 / +0.2 | 100% / 100% | 6.1 / 16.0 |
| Up to 500,000 rows | auroc | 14 / 18 | 0.9 / 1.2 | -0.4 / -0.0 | 86% / 100% | 4.5 / 9.1 |
| Up to 500,000 rows | sensitivity | 14 / 18 | 1.9 / 3.4 | +0.9 / -0.6 | 93% / 100% | 11.5 / 25.6 |
| Up to 5,000,000 rows | accuracy | 4 / 3 | 0.2 / 1.9 | -0.1 / -1.9 | 100% / 100% | 5.8 / 13.5 |
| Up to 5,000,000 rows | balanced_accuracy | 4 / 3 | 2.7 / 5.1 | -0.2 / -4.7 | 75% / 100% | 7.5 / 21.1 |
| Up to 5,000,000 rows | auroc | 4 / 3 | 0.4 / 1.7 | -0.2 / -1.7 | 100% / 100% | 3.0 / 7.4 |
| Up to 5,000,000 rows | sensitivity | 4 / 3 | 1.2 / 3.3 | -1.2 / -1.6 | 100% / 100% | 8.0 / 16.1 |

### Third, fast: markets under 85%

16 of 192 combinations of a market, model and metric.

| Market | Model | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ham10000-resnet18-cameras0 | MLP | auroc | 6 | 4.3 | +4.3 | 83% | 12.2 |
| ham10000-dinov2-cameras0 | MLP | accuracy | 6 | 4.8 | +4.0 | 83% | 25.6 |
| faces-resnet18-cameras0 | Logistic | accuracy | 6 | 2.1 | +2.1 | 67% | 4.5 |
| faces-resnet18-cameras0 | Logistic | auroc | 6 | 1.5 | +1.4 | 67% | 5.1 |
| faces-resnet18-cameras0 | Logistic | sensitivity | 6 | 3.3 | +2.2 | 67% | 6.9 |
| malaria-resnet18-cameras0 | Logistic | sensitivity | 4 | 5.2 | -5.2 | 75% | 10.7 |
| faces-resnet18-cameras1 | Logistic | accuracy | 6 | 2.9 | -2.6 | 83% | 8.0 |
| faces-resnet18-cameras1 | Logistic | auroc | 6 | 1.0 | +0.9 | 83% | 5.5 |
| faces-resnet18-cameras1 | Logistic | sensitivity | 6 | 1.6 | -0.0 | 83% | 5.8 |
| malaria-resnet18-cameras1 | Logistic | sensitivity | 6 | 2.5 | -2.0 | 83% | 13.1 |
| imaging-cameras0 | Logistic | auroc | 6 | 1.1 | +0.1 | 83% | 3.2 |
| imaging-cameras0 | Logistic | sensitivity | 6 | 1.6 | -1.4 | 83% | 6.2 |
| styles-cameras0 | Logistic | accuracy | 6 | 0.6 | +0.3 | 83% | 2.2 |
| topics-wide0 | Logistic | auroc | 4 | 1.9 | -1.9 | 50% | 4.6 |
| topics-wide0 | Logistic | sensitivity | 4 | 1.4 | +1.4 | 75% | 8.8 |
| imaging-tall0 | Logistic | balanced_accuracy | 4 | 1.3 | +1.2 | 75% | 4.5 |

### Third, simulated: quotes

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| All | accuracy | 124 / 124 | 0.7 / 1.2 | -0.1 / +0.0 | 95% / 99% | 5.0 / 8.8 |
| All | balanced_accuracy | 124 / 124 | 0.8 / 1.5 | -0.2 / -0.6 | 100% / 98% | 5.6 / 10.0 |
| All | auroc | 124 / 124 | 0.6 / 0.8 | -0.1 / -0.2 | 96% / 100% | 3.5 / 7.1 |
| All | sensitivity | 124 / 124 | 1.6 / 2.2 | -0.7 / -0.8 | 94% / 100% | 8.6 / 16.0 |

### Third, simulated: quotes by source

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| `ham10000` | accuracy | 12 / 12 | 1.2 / 2.3 | +0.1 / +2.0 | 100% / 92% | 6.2 / 11.2 |
| `ham10000` | balanced_accuracy | 12 / 12 | 1.9 / 2.7 | -0.7 / -2.4 | 100% / 92% | 10.6 / 11.4 |
| `ham10000` | auroc | 12 / 12 | 1.2 / 1.7 | -0.1 / -0.6 | 92% / 100% | 6.4 / 11.9 |
| `ham10000` | sensitivity | 12 / 12 | 3.5 / 2.0 | -1.2 / +0.2 | 92% / 100% | 14.0 / 15.9 |
| `faces` | accuracy | 12 / 10 | 1.3 / 1.1 | +0.9 / +0.5 | 75% / 100% | 6.2 / 9.0 |
| `faces` | balanced_accuracy | 12 / 10 | 0.8 / 1.6 | +0.0 / -0.4 | 100% / 100% | 6.3 / 8.9 |
| `faces` | auroc | 12 / 10 | 1.2 / 1.0 | +1.2 / -0.0 | 83% / 100% | 4.9 / 9.3 |
| `faces` | sensitivity | 12 / 10 | 1.7 / 1.3 | +0.8 / +0.1 | 92% / 100% | 7.3 / 13.7 |
| `malaria` | accuracy | 10 / 12 | 0.5 / 1.0 | +0.0 / -0.8 | 100% / 100% | 4.5 / 7.5 |
| `malaria` | balanced_accuracy | 10 / 12 | 0.3 / 1.0 | -0.1 / -0.9 | 100% / 100% | 5.0 / 8.8 |
| `malaria` | auroc | 10 / 12 | 0.5 / 0.8 | -0.4 / -0.6 | 100% / 100% | 2.8 / 6.9 |
| `malaria` | sensitivity | 10 / 12 | 2.6 / 3.0 | -2.6 / -2.3 | 90% / 100% | 10.6 / 20.9 |
| `scenes` | accuracy | 12 / 12 | 0.5 / 0.8 | -0.3 / +0.3 | 92% / 100% | 3.5 / 6.1 |
| `scenes` | balanced_accuracy | 12 / 12 | 0.5 / 0.9 | -0.3 / +0.4 | 100% / 100% | 4.3 / 7.0 |
| `scenes` | auroc | 12 / 12 | 0.2 / 0.5 | +0.0 / +0.2 | 100% / 100% | 1.5 / 3.8 |
| `scenes` | sensitivity | 12 / 12 | 3.0 / 1.8 | -1.6 / +0.3 | 92% / 100% | 11.3 / 12.7 |
| `flows` | accuracy | 16 / 16 | 0.9 / 0.6 | -0.7 / +0.1 | 94% / 100% | 5.4 / 6.7 |
| `flows` | balanced_accuracy | 16 / 16 | 0.7 / 0.8 | -0.2 / +0.4 | 100% / 100% | 5.3 / 8.9 |
| `flows` | auroc | 16 / 16 | 0.5 / 0.9 | -0.3 / +0.7 | 100% / 100% | 4.0 / 8.1 |
| `flows` | sensitivity | 16 / 16 | 1.2 / 1.2 | -0.2 / +0.7 | 100% / 100% | 8.1 / 13.4 |
| `imaging` | accuracy | 14 / 14 | 0.4 / 2.0 | -0.2 / -1.0 | 100% / 100% | 2.7 / 10.7 |
| `imaging` | balanced_accuracy | 14 / 14 | 0.8 / 2.5 | -0.1 / -1.9 | 100% / 93% | 3.5 / 11.5 |
| `imaging` | auroc | 14 / 14 | 0.5 / 1.0 | -0.4 / -0.8 | 93% / 100% | 2.2 / 6.4 |
| `imaging` | sensitivity | 14 / 14 | 1.4 / 4.2 | -1.3 / -4.0 | 79% / 100% | 4.5 / 17.3 |
| `stages` | accuracy | 12 / 12 | 0.6 / 0.9 | +0.3 / +0.6 | 100% / 100% | 6.0 / 9.6 |
| `stages` | balanced_accuracy | 12 / 12 | 0.4 / 1.0 | +0.1 / +0.6 | 100% / 100% | 5.2 / 10.3 |
| `stages` | auroc | 12 / 12 | 0.3 / 0.7 | -0.0 / +0.5 | 100% / 100% | 3.7 / 8.6 |
| `stages` | sensitivity | 12 / 12 | 0.5 / 1.5 | -0.0 / +0.7 | 100% / 100% | 5.9 / 16.4 |
| `styles` | accuracy | 14 / 14 | 1.0 / 0.9 | -0.3 / -0.1 | 93% / 100% | 6.6 / 8.8 |
| `styles` | balanced_accuracy | 14 / 14 | 1.2 / 1.0 | -0.3 / +0.2 | 100% / 100% | 6.6 / 11.0 |
| `styles` | auroc | 14 / 14 | 0.4 / 0.2 | -0.3 / +0.1 | 100% / 100% | 3.5 / 3.1 |
| `styles` | sensitivity | 14 / 14 | 0.7 / 0.9 | -0.0 / +0.1 | 100% / 100% | 10.9 / 12.0 |
| `topics` | accuracy | 12 / 14 | 0.5 / 1.0 | -0.3 / -0.3 | 100% / 100% | 2.7 / 7.8 |
| `topics` | balanced_accuracy | 12 / 14 | 0.5 / 1.1 | -0.3 / -0.2 | 100% / 100% | 2.8 / 8.7 |
| `topics` | auroc | 12 / 14 | 0.7 / 0.6 | -0.6 / -0.5 | 92% / 100% | 2.3 / 5.9 |
| `topics` | sensitivity | 12 / 14 | 0.9 / 1.8 | -0.5 / -0.2 | 92% / 100% | 5.8 / 15.9 |
| `translations` | accuracy | 10 / 8 | 0.6 / 1.4 | +0.2 / -1.4 | 100% / 100% | 6.2 / 12.5 |
| `translations` | balanced_accuracy | 10 / 8 | 0.5 / 3.1 | -0.1 / -3.1 | 100% / 100% | 6.2 / 14.8 |
| `translations` | auroc | 10 / 8 | 0.3 / 1.4 | -0.2 / -1.4 | 100% / 100% | 3.6 / 8.2 |
| `translations` | sensitivity | 10 / 8 | 1.1 / 5.1 | -0.7 / -5.1 | 100% / 100% | 8.7 / 26.6 |

### Third, simulated: quotes by mix size

| Group | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- |
| Up to 20,000 rows | accuracy | 4 / 4 | 0.9 / 0.4 | -0.7 / +0.1 | 100% / 100% | 5.5 / 7.8 |
| Up to 20,000 rows | balanced_accuracy | 4 / 4 | 2.0 / 1.3 | -2.0 / -1.3 | 100% / 100% | 9.8 / 10.5 |
| Up to 20,000 rows | auroc | 4 / 4 | 0.8 / 1.2 | -0.8 / -1.0 | 100% / 100% | 6.2 / 12.5 |
| Up to 20,000 rows | sensitivity | 4 / 4 | 4.0 / 0.8 | -1.8 / +0.8 | 100% / 100% | 14.6 / 16.1 |
| Up to 100,000 rows | accuracy | 102 / 99 | 0.8 / 1.2 | -0.0 / +0.2 | 95% / 99% | 5.2 / 8.8 |
| Up to 100,000 rows | balanced_accuracy | 102 / 99 | 0.7 / 1.4 | -0.1 / -0.5 | 100% / 99% | 5.6 / 9.6 |
| Up to 100,000 rows | auroc | 102 / 99 | 0.6 / 0.8 | -0.0 / -0.1 | 96% / 100% | 3.5 / 7.0 |
| Up to 100,000 rows | sensitivity | 102 / 99 | 1.6 / 2.0 | -0.7 / -0.7 | 94% / 100% | 8.4 / 15.6 |
| Up to 500,000 rows | accuracy | 14 / 18 | 0.5 / 1.1 | -0.0 / -0.5 | 93% / 100% | 3.9 / 9.1 |
| Up to 500,000 rows | balanced_accuracy | 14 / 18 | 0.5 / 1.6 | -0.2 / -0.6 | 100% / 100% | 4.4 / 11.4 |
| Up to 500,000 rows | auroc | 14 / 18 | 0.6 / 0.9 | -0.4 / -0.1 | 93% / 100% | 3.3 / 6.6 |
| Up to 500,000 rows | sensitivity | 14 / 18 | 1.1 / 2.6 | -0.0 / -0.8 | 93% / 100% | 9.4 / 18.2 |
| Up to 5,000,000 rows | accuracy | 4 / 3 | 0.6 / 2.5 | -0.6 / -2.5 | 100% / 100% | 4.5 / 9.1 |
| Up to 5,000,000 rows | balanced_accuracy | 4 / 3 | 1.8 / 4.0 | -0.4 / -3.5 | 100% / 67% | 5.0 / 12.4 |
| Up to 5,000,000 rows | auroc | 4 / 3 | 0.4 / 1.5 | -0.4 / -1.4 | 100% / 100% | 2.2 / 5.5 |
| Up to 5,000,000 rows | sensitivity | 4 / 3 | 1.1 / 5.8 | -1.1 / -5.2 | 75% / 100% | 5.7 / 16.8 |

### Third, simulated: markets under 85%

18 of 192 combinations of a market, model and metric.

| Market | Model | Metric | Quotes | MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ham10000-dinov2-cameras0 | Logistic | auroc | 6 | 1.6 | -0.2 | 83% | 6.6 |
| ham10000-dinov2-cameras0 | Logistic | sensitivity | 6 | 4.5 | -2.5 | 83% | 14.2 |
| ham10000-dinov2-cameras0 | MLP | accuracy | 6 | 3.5 | +3.2 | 83% | 14.2 |
| ham10000-dinov2-cameras0 | MLP | balanced_accuracy | 6 | 3.5 | -2.9 | 83% | 11.1 |
| faces-resnet18-cameras0 | Logistic | accuracy | 6 | 2.1 | +2.1 | 50% | 4.2 |
| faces-resnet18-cameras0 | Logistic | auroc | 6 | 1.9 | +1.9 | 67% | 4.9 |
| faces-resnet18-cameras0 | Logistic | sensitivity | 6 | 2.6 | +1.9 | 83% | 8.6 |
| malaria-resnet18-cameras0 | Logistic | sensitivity | 4 | 3.3 | -3.3 | 75% | 10.2 |
| scenes-dinov2-cameras0 | Logistic | accuracy | 6 | 0.8 | -0.4 | 83% | 5.0 |
| scenes-dinov2-cameras1 | Logistic | sensitivity | 6 | 5.5 | -3.3 | 83% | 17.1 |
| flows-cameras0 | Logistic | accuracy | 6 | 1.7 | -1.7 | 83% | 8.3 |
| imaging-cameras0 | Logistic | sensitivity | 6 | 1.4 | -1.2 | 67% | 4.6 |
| imaging-cameras1 | Logistic | auroc | 4 | 0.7 | -0.7 | 75% | 2.0 |
| styles-cameras0 | Logistic | accuracy | 6 | 0.6 | +0.1 | 83% | 1.9 |
| topics-cameras0 | Logistic | sensitivity | 2 | 1.5 | -1.5 | 50% | 4.6 |
| topics-wide0 | Logistic | auroc | 4 | 1.5 | -1.5 | 75% | 3.7 |
| imaging-tall0 | Logistic | sensitivity | 4 | 0.9 | -0.8 | 75% | 3.1 |
| imaging-tall0 | MLP | balanced_accuracy | 4 | 4.3 | -4.3 | 75% | 11.0 |

## Fourth scoring: the same constants, with packed profiles and the faster simulation

It adds `folded`, more requests for accuracy, and comparisons with 0.3.0 (`release`), projektor and a constant. Nothing in the estimator was changed afterwards.
The report was printed twice from the same runs: the second time, projektor was compared only on the requests that it had predicted.

### Fourth: By metric

| Group | Method | Quotes | MAE | Bias | Coverage | Width | Rank |
| --- | --- | --- | --- | --- | --- | --- | --- |
| accuracy | fast | 344 / 342 | 0.90 / 1.79 | -0.2 / +0.8 | 97% / 99% | 6.1 / 13.3 | 0.89 / 0.75 |
| accuracy | simulated | 344 / 342 | 0.67 / 1.21 | -0.1 / +0.1 | 97% / 98% | 4.6 / 8.9 | 0.92 / 0.79 |
| accuracy | release | 344 / 342 | 0.97 / 1.82 | -0.4 / +0.1 | 93% / 95% | 4.4 / 10.3 | 0.90 / 0.76 |
| accuracy | constant | 344 / 342 | 3.00 / 2.88 | +1.0 / +1.2 | - / - | - / - | - / - |
| accuracy | ranking | 233 / 233 | 0.95 / 2.35 | -0.2 / +1.4 | 96% / 97% | 6.2 / 14.2 | - / - |
| balanced_accuracy | fast | 134 / 134 | 0.95 / 1.65 | -0.0 / -0.2 | 97% / 100% | 6.9 / 14.1 | - / - |
| balanced_accuracy | simulated | 134 / 134 | 0.73 / 1.50 | -0.2 / -0.5 | 98% / 98% | 5.4 / 9.8 | - / - |
| balanced_accuracy | release | 134 / 134 | 1.11 / 1.98 | -0.2 / -0.0 | 96% / 96% | 5.7 / 11.1 | - / - |
| balanced_accuracy | constant | 134 / 134 | 2.70 / 2.53 | +0.0 / +0.0 | - / - | - / - | - / - |
| balanced_accuracy | ranking | 80 / 82 | 0.89 / 2.09 | -0.1 / +0.7 | 99% / 99% | 6.8 / 14.4 | - / - |
| auroc | fast | 134 / 134 | 0.66 / 1.17 | -0.0 / +0.3 | 96% / 99% | 4.5 / 9.5 | - / - |
| auroc | simulated | 134 / 134 | 0.53 / 0.92 | -0.1 / -0.0 | 97% / 99% | 3.4 / 7.2 | - / - |
| auroc | release | 134 / 134 | 0.95 / 1.28 | -0.2 / +0.3 | 93% / 95% | 4.6 / 9.2 | - / - |
| auroc | constant | 134 / 134 | 2.27 / 1.61 | +0.0 / +0.0 | - / - | - / - | - / - |
| auroc | ranking | 80 / 82 | 0.59 / 1.30 | +0.0 / +0.3 | 99% / 98% | 4.5 / 10.0 | - / - |
| sensitivity | fast | 134 / 134 | 2.01 / 2.50 | -0.3 / -0.1 | 93% / 100% | 9.9 / 20.1 | - / - |
| sensitivity | simulated | 134 / 134 | 1.45 / 2.35 | -0.5 / -1.0 | 95% / 98% | 8.5 / 15.9 | - / - |
| sensitivity | release | 134 / 134 | 2.09 / 3.06 | -0.7 / -0.6 | 90% / 93% | 10.1 / 15.1 | - / - |
| sensitivity | constant | 134 / 134 | 3.50 / 3.16 | +0.0 / +0.0 | - / - | - / - | - / - |
| sensitivity | ranking | 80 / 82 | 1.81 / 3.33 | -0.4 / +0.6 | 94% / 99% | 9.4 / 20.8 | - / - |

### Fourth: By source

| Group | Method | Quotes | MAE | Bias | Coverage | Width | Rank |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ham10000` | fast | 34 / 34 | 1.38 / 3.24 | -0.4 / +3.0 | 97% / 97% | 8.2 / 18.0 | 0.82 / 0.64 |
| `ham10000` | simulated | 34 / 34 | 0.85 / 2.02 | +0.0 / +1.6 | 100% / 91% | 6.5 / 11.2 | 0.91 / 0.78 |
| `ham10000` | release | 34 / 34 | 1.22 / 3.71 | -0.9 / +1.4 | 91% / 91% | 5.7 / 17.4 | 0.89 / 0.64 |
| `ham10000` | constant | 34 / 34 | 2.07 / 1.86 | +0.9 / +1.1 | - / - | - / - | - / - |
| `faces` | fast | 34 / 28 | 1.77 / 2.01 | +0.0 / +0.8 | 82% / 93% | 5.6 / 11.5 | 0.86 / 0.63 |
| `faces` | simulated | 34 / 28 | 1.18 / 1.72 | +0.5 / +1.4 | 85% / 89% | 5.4 / 8.2 | 0.86 / 0.61 |
| `faces` | release | 34 / 28 | 1.80 / 1.86 | -0.4 / +1.3 | 76% / 100% | 5.1 / 9.8 | 0.85 / 0.66 |
| `faces` | constant | 34 / 28 | 1.94 / 1.61 | +0.3 / -0.4 | - / - | - / - | - / - |
| `malaria` | fast | 28 / 34 | 0.98 / 1.79 | +0.7 / +1.2 | 96% / 97% | 6.2 / 10.9 | 0.94 / 0.43 |
| `malaria` | simulated | 28 / 34 | 0.76 / 1.51 | +0.2 / -0.4 | 100% / 97% | 5.2 / 8.4 | 0.90 / 0.53 |
| `malaria` | release | 28 / 34 | 0.81 / 1.16 | -0.3 / +0.4 | 100% / 100% | 4.2 / 8.3 | 0.91 / 0.55 |
| `malaria` | constant | 28 / 34 | 3.95 / 3.17 | +2.7 / +2.2 | - / - | - / - | - / - |
| `scenes` | fast | 34 / 34 | 0.60 / 0.83 | -0.2 / +0.4 | 100% / 100% | 4.5 / 9.4 | 0.98 / 0.83 |
| `scenes` | simulated | 34 / 34 | 0.45 / 0.90 | -0.2 / +0.5 | 100% / 100% | 3.6 / 6.2 | 0.92 / 0.94 |
| `scenes` | release | 34 / 34 | 0.71 / 1.37 | -0.5 / -1.0 | 97% / 100% | 3.1 / 12.8 | 0.98 / 0.83 |
| `scenes` | constant | 34 / 34 | 1.59 / 1.86 | +0.3 / +0.6 | - / - | - / - | - / - |
| `flows` | fast | 42 / 42 | 1.09 / 1.32 | -0.6 / +0.8 | 98% / 100% | 7.6 / 9.7 | 0.68 / 0.54 |
| `flows` | simulated | 42 / 42 | 0.97 / 0.64 | -0.8 / +0.1 | 95% / 100% | 5.4 / 7.1 | 0.88 / 0.55 |
| `flows` | release | 42 / 42 | 0.87 / 1.31 | -0.5 / +1.2 | 95% / 95% | 5.2 / 7.3 | 0.75 / 0.52 |
| `flows` | constant | 42 / 42 | 2.05 / 1.16 | +0.0 / +0.4 | - / - | - / - | - / - |
| `imaging` | fast | 33 / 32 | 0.50 / 2.98 | -0.3 / +1.2 | 100% / 100% | 4.1 / 17.5 | 0.96 / 0.84 |
| `imaging` | simulated | 33 / 32 | 0.41 / 1.68 | -0.1 / -1.1 | 100% / 100% | 3.1 / 11.9 | 0.96 / 0.73 |
| `imaging` | release | 33 / 32 | 0.45 / 2.30 | -0.2 / +1.0 | 97% / 94% | 2.4 / 11.0 | 0.91 / 0.78 |
| `imaging` | constant | 33 / 32 | 1.59 / 1.94 | +0.4 / +0.5 | - / - | - / - | - / - |
| `stages` | fast | 34 / 34 | 0.74 / 1.71 | -0.2 / +1.1 | 100% / 100% | 7.2 / 16.0 | 0.96 / 0.96 |
| `stages` | simulated | 34 / 34 | 0.47 / 1.02 | +0.2 / +0.7 | 100% / 100% | 5.0 / 9.9 | 0.98 / 0.99 |
| `stages` | release | 34 / 34 | 0.69 / 1.26 | -0.0 / -0.2 | 100% / 100% | 4.2 / 10.9 | 0.97 / 0.97 |
| `stages` | constant | 34 / 34 | 6.84 / 6.40 | +2.4 / +2.5 | - / - | - / - | - / - |
| `styles` | fast | 33 / 32 | 0.90 / 1.54 | +0.2 / +1.2 | 91% / 100% | 7.0 / 13.5 | 0.78 / 0.93 |
| `styles` | simulated | 33 / 32 | 0.80 / 0.77 | -0.4 / -0.2 | 94% / 100% | 5.1 / 9.2 | 0.80 / 0.93 |
| `styles` | release | 33 / 32 | 2.11 / 2.28 | -1.4 / -1.2 | 76% / 84% | 6.1 / 10.1 | 0.79 / 0.89 |
| `styles` | constant | 33 / 32 | 3.71 / 3.58 | -0.2 / +1.0 | - / - | - / - | - / - |
| `topics` | fast | 27 / 32 | 0.52 / 1.27 | -0.3 / -0.5 | 100% / 100% | 4.1 / 11.4 | 0.96 / 0.92 |
| `topics` | simulated | 27 / 32 | 0.42 / 0.70 | -0.2 / -0.0 | 96% / 100% | 3.0 / 7.3 | 1.00 / 0.97 |
| `topics` | release | 27 / 32 | 0.40 / 1.02 | +0.1 / +0.2 | 100% / 100% | 3.7 / 8.2 | 0.98 / 0.91 |
| `topics` | constant | 27 / 32 | 4.21 / 3.95 | +2.2 / +2.3 | - / - | - / - | - / - |
| `translations` | fast | 28 / 23 | 0.71 / 1.48 | -0.4 / -1.3 | 100% / 100% | 7.3 / 20.1 | 0.92 / 0.89 |
| `translations` | simulated | 28 / 23 | 0.53 / 1.59 | -0.1 / -1.5 | 100% / 100% | 4.8 / 12.4 | 0.96 / 0.94 |
| `translations` | release | 28 / 23 | 0.81 / 2.44 | +0.1 / -2.4 | 100% / 87% | 5.2 / 8.8 | 1.00 / 0.93 |
| `translations` | constant | 28 / 23 | 2.86 / 3.99 | +1.0 / +2.3 | - / - | - / - | - / - |
| `folded` | fast | 17 / 17 | 0.21 / 1.38 | -0.1 / -0.5 | 100% / 100% | 2.8 / 9.0 | 0.98 / 0.81 |
| `folded` | simulated | 17 / 17 | 0.15 / 0.92 | -0.1 / -0.3 | 100% / 94% | 2.0 / 6.0 | 0.98 / 0.81 |
| `folded` | release | 17 / 17 | 0.41 / 1.52 | -0.3 / -1.5 | 94% / 94% | 2.0 / 6.1 | 0.98 / 0.80 |
| `folded` | constant | 17 / 17 | 2.45 / 2.64 | +1.7 / +1.0 | - / - | - / - | - / - |

### Fourth: By mix size

| Group | Method | Quotes | MAE | Bias | Coverage | Width | Rank |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Up to 50,000 rows | fast | 214 / 215 | 0.99 / 1.86 | -0.2 / +1.1 | 96% / 99% | 6.4 / 13.3 | 0.90 / 0.74 |
| Up to 50,000 rows | simulated | 214 / 215 | 0.74 / 1.29 | -0.1 / +0.2 | 98% / 97% | 4.9 / 9.2 | 0.95 / 0.75 |
| Up to 50,000 rows | release | 214 / 215 | 0.95 / 1.83 | -0.4 / +0.2 | 94% / 97% | 4.7 / 11.1 | 0.95 / 0.72 |
| Up to 50,000 rows | constant | 214 / 215 | 3.62 / 3.35 | +1.2 / +1.6 | - / - | - / - | - / - |
| Up to 250,000 rows | fast | 120 / 117 | 0.76 / 1.69 | -0.2 / +0.4 | 98% / 99% | 5.6 / 13.3 | - / - |
| Up to 250,000 rows | simulated | 120 / 117 | 0.58 / 1.02 | -0.1 / +0.1 | 96% / 98% | 4.1 / 8.5 | - / - |
| Up to 250,000 rows | release | 120 / 117 | 0.96 / 1.69 | -0.4 / +0.0 | 92% / 93% | 3.9 / 8.8 | - / - |
| Up to 250,000 rows | constant | 120 / 117 | 1.94 / 2.18 | +0.5 / +0.6 | - / - | - / - | - / - |
| Up to 1,000,000 rows | fast | 7 / 5 | 0.79 / 1.44 | +0.6 / -0.3 | 100% / 100% | 5.9 / 13.2 | - / - |
| Up to 1,000,000 rows | simulated | 7 / 5 | 0.39 / 1.52 | +0.2 / -1.4 | 100% / 100% | 4.1 / 9.6 | - / - |
| Up to 1,000,000 rows | release | 7 / 5 | 2.18 / 5.48 | -1.1 / -4.3 | 86% / 80% | 4.3 / 11.5 | - / - |
| Up to 1,000,000 rows | constant | 7 / 5 | 1.74 / 1.06 | +1.2 / -0.5 | - / - | - / - | - / - |
| Up to 5,000,000 rows | fast | 3 / 5 | 0.53 / 1.60 | -0.3 / -1.5 | 100% / 100% | 3.6 / 11.2 | - / - |
| Up to 5,000,000 rows | simulated | 3 / 5 | 0.40 / 1.62 | -0.2 / -1.2 | 100% / 100% | 2.2 / 7.2 | - / - |
| Up to 5,000,000 rows | release | 3 / 5 | 0.46 / 1.07 | -0.3 / +1.1 | 100% / 100% | 2.7 / 5.7 | - / - |
| Up to 5,000,000 rows | constant | 3 / 5 | 3.09 / 0.84 | -2.5 / -0.6 | - / - | - / - | - / - |

### Fourth: The requests that projektor predicted

| Group | Method | Quotes | MAE | Bias | Coverage | Width | Rank |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All | fast | 65 / 65 | 0.77 / 1.51 | -0.2 / +0.1 | 95% / 100% | 6.2 / 12.2 | 0.94 / 0.67 |
| All | simulated | 65 / 65 | 0.59 / 1.21 | +0.0 / -0.2 | 94% / 95% | 4.5 / 8.3 | 0.90 / 0.75 |
| All | release | 65 / 65 | 0.70 / 1.44 | -0.2 / -0.5 | 94% / 95% | 4.0 / 9.4 | 0.92 / 0.75 |
| All | constant | 65 / 65 | 3.00 / 1.54 | +1.6 / +0.2 | - / - | - / - | - / - |
| All | projektor CS | 65 / 65 | 5.02 / 2.63 | +3.7 / -1.3 | - / - | - / - | 0.09 / 0.19 |
| All | projektor PQ | 65 / 65 | 3.71 / 2.71 | +3.3 / -1.2 | - / - | - / - | 0.60 / 0.46 |

### Fourth: Those requests by source

| Group | Method | Quotes | MAE | Bias | Coverage | Width | Rank |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ham10000` | fast | 5 / 5 | 1.19 / 1.89 | +0.9 / +0.8 | 100% / 100% | 8.0 / 11.0 | - / - |
| `ham10000` | projektor CS | 5 / 5 | 2.64 / 2.92 | +1.2 / -2.2 | - / - | - / - | - / - |
| `ham10000` | projektor PQ | 5 / 5 | 2.54 / 2.87 | +1.8 / -1.9 | - / - | - / - | - / - |
| `faces` | fast | 6 / 6 | 0.89 / 2.00 | +0.9 / +2.0 | 83% / 100% | 3.7 / 11.4 | 0.99 / 0.71 |
| `faces` | projektor CS | 6 / 6 | 6.50 / 2.04 | +6.5 / -0.6 | - / - | - / - | 0.23 / -0.03 |
| `faces` | projektor PQ | 6 / 6 | 5.89 / 1.84 | +5.9 / +0.4 | - / - | - / - | 0.20 / 0.14 |
| `malaria` | fast | 6 / 6 | 0.40 / 1.10 | +0.2 / +0.3 | 100% / 100% | 5.2 / 8.7 | 0.95 / -0.77 |
| `malaria` | projektor CS | 6 / 6 | 6.78 / 0.88 | +6.8 / +0.8 | - / - | - / - | 0.52 / 0.43 |
| `malaria` | projektor PQ | 6 / 6 | 7.00 / 2.43 | +7.0 / +0.9 | - / - | - / - | 0.67 / 0.20 |
| `scenes` | fast | 6 / 6 | 0.66 / 1.70 | -0.5 / +1.4 | 100% / 100% | 5.5 / 11.1 | 1.00 / 0.46 |
| `scenes` | projektor CS | 6 / 6 | 3.41 / 3.13 | +3.4 / -3.1 | - / - | - / - | 0.03 / 0.71 |
| `scenes` | projektor PQ | 6 / 6 | 3.45 / 3.38 | +3.4 / -3.1 | - / - | - / - | 0.60 / 0.83 |
| `flows` | fast | 6 / 6 | 1.58 / 1.51 | -1.4 / +1.5 | 100% / 100% | 16.4 / 10.6 | 0.94 / 0.83 |
| `flows` | projektor CS | 6 / 6 | 5.87 / 5.57 | +5.9 / -5.6 | - / - | - / - | 0.49 / -0.37 |
| `flows` | projektor PQ | 6 / 6 | 4.10 / 6.36 | +4.1 / -6.4 | - / - | - / - | 0.89 / 0.66 |
| `imaging` | fast | 6 / 6 | 0.76 / 2.33 | -0.8 / -0.5 | 100% / 100% | 3.6 / 27.1 | 0.90 / 0.71 |
| `imaging` | projektor CS | 6 / 6 | 2.92 / 5.32 | +2.9 / -4.4 | - / - | - / - | 0.37 / 0.37 |
| `imaging` | projektor PQ | 6 / 6 | 2.94 / 3.79 | +2.9 / -2.1 | - / - | - / - | 0.31 / 0.37 |
| `stages` | fast | 6 / 6 | 1.01 / 0.62 | -0.8 / -0.6 | 100% / 100% | 10.3 / 14.8 | 1.00 / 0.99 |
| `stages` | projektor CS | 6 / 6 | 6.31 / 1.67 | +5.9 / -1.3 | - / - | - / - | 0.03 / -0.14 |
| `stages` | projektor PQ | 6 / 6 | 6.35 / 1.08 | +6.4 / -0.9 | - / - | - / - | 0.83 / 0.37 |
| `styles` | fast | 6 / 6 | 0.58 / 0.64 | +0.2 / +0.6 | 67% / 100% | 1.8 / 5.3 | 0.84 / 0.89 |
| `styles` | projektor CS | 6 / 6 | 2.06 / 2.24 | +2.1 / +2.2 | - / - | - / - | -0.49 / 0.26 |
| `styles` | projektor PQ | 6 / 6 | 1.99 / 2.15 | +2.0 / +2.1 | - / - | - / - | 0.31 / 0.77 |
| `topics` | fast | 6 / 6 | 0.75 / 2.46 | -0.6 / -2.5 | 100% / 100% | 5.8 / 14.3 | 1.00 / 0.94 |
| `topics` | projektor CS | 6 / 6 | 13.48 / 1.50 | +1.8 / -0.7 | - / - | - / - | 0.09 / -0.03 |
| `topics` | projektor PQ | 6 / 6 | 3.38 / 1.97 | +0.8 / -2.0 | - / - | - / - | 1.00 / 0.43 |
| `translations` | fast | 6 / 6 | 0.59 / 0.99 | +0.1 / -0.9 | 100% / 100% | 6.1 / 13.5 | 0.77 / 0.90 |
| `translations` | projektor CS | 6 / 6 | 2.67 / 1.98 | +2.1 / -0.0 | - / - | - / - | 0.09 / 0.14 |
| `translations` | projektor PQ | 6 / 6 | 1.17 / 1.11 | +0.7 / +0.0 | - / - | - / - | 0.77 / 0.75 |
| `folded` | fast | 6 / 6 | 0.15 / 1.40 | -0.1 / -0.9 | 100% / 100% | 2.1 / 6.3 | 1.00 / 1.00 |
| `folded` | projektor CS | 6 / 6 | 2.18 / 1.73 | +2.1 / +0.0 | - / - | - / - | -0.49 / 0.54 |
| `folded` | projektor PQ | 6 / 6 | 1.78 / 2.87 | +1.1 / -0.4 | - / - | - / - | 0.43 / 0.09 |

### Fourth: Intervals of all metrics

| Method | Coverage | Width over MAE | Sources under 85% | Markets under 85% |
| --- | --- | --- | --- | --- |
| fast | 98% | 7.24 | 5 of 88 | 19 of 208 |
| simulated | 97% | 6.90 | 3 of 88 | 19 of 208 |
| release | 94% | 5.29 | 17 of 88 | 39 of 208 |

### Fourth: Markets under 85%

| Method | Market | Model | Metric | Quotes | MAE | Bias | Coverage | Width | Rank |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fast | ham10000-resnet18-cameras0 | MLP | auroc | 6 | 4.54 | +4.5 | 83% | 15.2 | - |
| fast | ham10000-dinov2-cameras0 | Logistic | sensitivity | 6 | 3.46 | -3.5 | 83% | 15.7 | - |
| fast | faces-resnet18-cameras0 | Logistic | accuracy | 17 | 1.49 | +1.5 | 76% | 4.7 | 0.88 |
| fast | faces-resnet18-cameras0 | Logistic | auroc | 6 | 1.13 | +1.0 | 83% | 5.2 | - |
| fast | faces-resnet18-cameras0 | Logistic | sensitivity | 6 | 2.75 | +1.8 | 83% | 6.9 | - |
| fast | malaria-resnet18-cameras0 | Logistic | sensitivity | 4 | 4.06 | -4.1 | 75% | 10.7 | - |
| fast | faces-resnet18-cameras1 | Logistic | auroc | 6 | 0.93 | +0.6 | 83% | 5.6 | - |
| fast | faces-resnet18-cameras1 | Logistic | sensitivity | 6 | 0.98 | -0.6 | 83% | 5.7 | - |
| fast | malaria-resnet18-cameras1 | Logistic | sensitivity | 6 | 2.26 | -1.3 | 83% | 12.8 | - |
| fast | scenes-dinov2-cameras1 | Logistic | sensitivity | 6 | 7.08 | -5.2 | 83% | 22.5 | - |
| fast | flows-cameras1 | Logistic | sensitivity | 6 | 1.68 | +1.7 | 83% | 7.7 | - |
| fast | imaging-cameras0 | Logistic | auroc | 6 | 1.05 | +0.2 | 83% | 3.2 | - |
| fast | styles-cameras0 | Logistic | accuracy | 17 | 0.58 | +0.3 | 82% | 2.3 | 0.66 |
| fast | styles-cameras0 | Logistic | balanced_accuracy | 6 | 0.55 | +0.4 | 83% | 2.9 | - |
| fast | translations-cameras1 | Logistic | sensitivity | 4 | 2.92 | -2.6 | 75% | 14.3 | - |
| fast | flows-wide0 | Logistic | sensitivity | 4 | 2.42 | +2.4 | 75% | 6.4 | - |
| fast | topics-wide0 | Logistic | auroc | 4 | 1.92 | -1.9 | 50% | 4.6 | - |
| fast | imaging-tall0 | Logistic | balanced_accuracy | 4 | 1.45 | +1.5 | 50% | 4.4 | - |
| fast | flows-tall6 | Logistic | balanced_accuracy | 4 | 2.06 | +0.9 | 75% | 8.6 | - |
| simulated | ham10000-dinov2-cameras0 | Logistic | auroc | 6 | 1.55 | -0.2 | 83% | 6.7 | - |
| simulated | ham10000-dinov2-cameras0 | MLP | balanced_accuracy | 6 | 3.75 | -3.4 | 67% | 11.3 | - |
| simulated | ham10000-dinov2-cameras0 | MLP | auroc | 6 | 2.23 | -1.7 | 83% | 9.4 | - |
| simulated | ham10000-dinov2-cameras0 | MLP | sensitivity | 6 | 4.32 | -0.4 | 67% | 13.7 | - |
| simulated | faces-resnet18-cameras0 | Logistic | accuracy | 17 | 1.57 | +1.6 | 71% | 4.3 | 0.81 |
| simulated | faces-resnet18-cameras0 | Logistic | auroc | 6 | 1.39 | +1.3 | 83% | 5.1 | - |
| simulated | faces-resnet18-cameras0 | Logistic | sensitivity | 6 | 2.48 | +1.7 | 83% | 8.7 | - |
| simulated | scenes-dinov2-cameras1 | Logistic | sensitivity | 6 | 5.71 | -4.1 | 83% | 16.8 | - |
| simulated | imaging-cameras0 | Logistic | sensitivity | 6 | 1.51 | -0.9 | 67% | 4.6 | - |
| simulated | imaging-cameras1 | MLP | sensitivity | 6 | 3.49 | -3.5 | 83% | 15.7 | - |
| simulated | imaging-cameras1 | Logistic | auroc | 4 | 0.80 | -0.8 | 75% | 1.9 | - |
| simulated | imaging-cameras1 | Logistic | sensitivity | 4 | 0.99 | -1.0 | 75% | 5.0 | - |
| simulated | styles-cameras0 | Logistic | sensitivity | 6 | 0.25 | +0.2 | 83% | 1.1 | - |
| simulated | topics-cameras0 | Logistic | accuracy | 6 | 0.67 | -0.5 | 83% | 3.9 | 1.00 |
| simulated | topics-wide0 | Logistic | auroc | 4 | 1.34 | -1.3 | 75% | 3.7 | - |
| simulated | styles-wide0 | Logistic | balanced_accuracy | 4 | 1.82 | -1.7 | 75% | 10.8 | - |
| simulated | imaging-tall0 | Logistic | sensitivity | 4 | 0.80 | -0.8 | 75% | 3.4 | - |
| simulated | imaging-tall0 | MLP | balanced_accuracy | 4 | 4.21 | -4.2 | 75% | 10.8 | - |
| simulated | flows-tall6 | Logistic | balanced_accuracy | 4 | 1.78 | +1.7 | 50% | 5.5 | - |

### Fourth: Failed requests

None.

## Fifth scoring: estimator 12, at `2857807d`

`release` and `release-simulated` are 0.4.0. Each release had new clusters of its own, so their privacy noise differs. The embeddings were rebuilt, on an AMD EPYC, and projektor was not run again.
No result was read before both had ended. Two processes shared the markets, and a few large ones ran in both. Their later run counts, and neither was read before.

| 1,490 quotes each | 0.4.0, fast | Fast | 0.4.0, simulated | Simulated |
| --- | --- | --- | --- | --- |
| MAE | 1.40 | 1.43 | 1.13 | 1.14 |
| Mean width | 10.29 | 10.51 | 7.63 | 8.21 |
| Coverage | 97.7% | 97.8% | 97.3% | 98.1% |

The limits were 0.1 points more error and a tenth more width. Both estimates meet them overall, but single cells do not: simulated logistic intervals are 11 to 25% wider, and
the logistic MAE rose by 0.14 for the fast AUROC and by 0.22 for the simulated sensitivity. Part of that is the noise between runs: 0.4.0's fast sensitivity had 2.01 in the fourth scoring, and 1.88 here.

Estimator 13 followed, for a tester's finds on unsealed markets, and was not scored. It differs only for sellers whose sketch omits a class: their predicted gain is again that of estimator 11, and weighted intervals are wider.

### Fifth: By metric

| Group | Method | Quotes | MAE | Bias | Coverage | Width | Rank |
| --- | --- | --- | --- | --- | --- | --- | --- |
| accuracy | fast | 344 / 342 | 0.90 / 1.79 | -0.2 / +0.7 | 96% / 99% | 6.2 / 13.3 | 0.89 / 0.73 |
| accuracy | simulated | 344 / 342 | 0.68 / 1.17 | -0.2 / +0.1 | 97% / 98% | 5.1 / 9.1 | 0.91 / 0.75 |
| accuracy | release | 344 / 342 | 0.84 / 1.81 | -0.2 / +0.8 | 97% / 99% | 6.1 / 13.3 | 0.91 / 0.74 |
| accuracy | release-simulated | 344 / 342 | 0.69 / 1.22 | -0.1 / +0.2 | 98% / 98% | 4.6 / 8.9 | 0.91 / 0.80 |
| accuracy | constant | 344 / 342 | 3.00 / 2.88 | +1.0 / +1.2 | - / - | - / - | - / - |
| accuracy | ranking | 233 / 233 | 0.97 / 2.31 | -0.2 / +1.5 | 96% / 100% | 6.6 / 15.3 | - / - |
| balanced_accuracy | fast | 134 / 134 | 0.96 / 1.68 | +0.1 / -0.1 | 98% / 100% | 7.3 / 14.3 | - / - |
| balanced_accuracy | simulated | 134 / 134 | 0.74 / 1.57 | -0.2 / -0.6 | 99% / 99% | 6.9 / 10.4 | - / - |
| balanced_accuracy | release | 134 / 134 | 0.94 / 1.63 | -0.0 / -0.2 | 97% / 99% | 6.9 / 14.0 | - / - |
| balanced_accuracy | release-simulated | 134 / 134 | 0.75 / 1.61 | -0.2 / -0.5 | 97% / 99% | 5.5 / 9.9 | - / - |
| balanced_accuracy | constant | 134 / 134 | 2.70 / 2.53 | +0.0 / +0.0 | - / - | - / - | - / - |
| balanced_accuracy | ranking | 80 / 82 | 1.01 / 2.09 | -0.0 / +0.7 | 99% / 100% | 7.6 / 15.4 | - / - |
| auroc | fast | 134 / 134 | 0.78 / 1.15 | -0.1 / +0.2 | 96% / 99% | 4.8 / 9.5 | - / - |
| auroc | simulated | 134 / 134 | 0.61 / 0.90 | -0.2 / -0.1 | 97% / 100% | 4.2 / 7.4 | - / - |
| auroc | release | 134 / 134 | 0.64 / 1.14 | +0.0 / +0.2 | 96% / 99% | 4.4 / 9.5 | - / - |
| auroc | release-simulated | 134 / 134 | 0.57 / 0.93 | -0.1 / -0.1 | 95% / 99% | 3.4 / 7.3 | - / - |
| auroc | constant | 134 / 134 | 2.27 / 1.61 | +0.0 / +0.0 | - / - | - / - | - / - |
| auroc | ranking | 80 / 82 | 0.70 / 1.26 | +0.1 / +0.3 | 99% / 99% | 5.0 / 10.7 | - / - |
| sensitivity | fast | 134 / 134 | 1.97 / 2.48 | -0.2 / -0.1 | 96% / 100% | 10.5 / 20.5 | - / - |
| sensitivity | simulated | 134 / 134 | 1.76 / 2.32 | -0.4 / -0.7 | 96% / 100% | 9.6 / 16.4 | - / - |
| sensitivity | release | 134 / 134 | 1.88 / 2.60 | -0.4 / -0.2 | 93% / 99% | 9.9 / 20.2 | - / - |
| sensitivity | release-simulated | 134 / 134 | 1.54 / 2.34 | -0.5 / -0.6 | 93% / 99% | 8.4 / 15.9 | - / - |
| sensitivity | constant | 134 / 134 | 3.50 / 3.16 | +0.0 / +0.0 | - / - | - / - | - / - |
| sensitivity | ranking | 80 / 82 | 1.71 / 3.26 | -0.1 / +0.7 | 98% / 100% | 10.3 / 22.5 | - / - |

### Fifth: By source

| Group | Method | Quotes | MAE | Bias | Coverage | Width | Rank |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ham10000` | fast | 34 / 34 | 1.95 / 2.78 | -1.2 / +2.3 | 91% / 97% | 8.7 / 17.3 | 0.71 / 0.52 |
| `ham10000` | simulated | 34 / 34 | 1.22 / 1.69 | -0.4 / +1.4 | 100% / 97% | 7.3 / 11.1 | 0.81 / 0.60 |
| `ham10000` | release | 34 / 34 | 1.45 / 3.49 | -0.6 / +3.2 | 97% / 97% | 8.2 / 17.9 | 0.80 / 0.57 |
| `ham10000` | release-simulated | 34 / 34 | 0.99 / 2.13 | -0.1 / +1.5 | 100% / 97% | 6.5 / 11.6 | 0.84 / 0.81 |
| `ham10000` | constant | 34 / 34 | 2.07 / 1.86 | +0.9 / +1.1 | - / - | - / - | - / - |
| `faces` | fast | 34 / 28 | 1.32 / 2.11 | +0.3 / +0.9 | 85% / 96% | 5.2 / 11.9 | 0.89 / 0.61 |
| `faces` | simulated | 34 / 28 | 1.06 / 1.63 | +0.5 / +1.4 | 85% / 89% | 4.9 / 9.0 | 0.91 / 0.57 |
| `faces` | release | 34 / 28 | 1.67 / 2.04 | -0.2 / +0.6 | 85% / 96% | 5.6 / 11.4 | 0.93 / 0.66 |
| `faces` | release-simulated | 34 / 28 | 1.09 / 1.65 | +0.3 / +1.5 | 88% / 86% | 5.3 / 8.3 | 0.90 / 0.66 |
| `faces` | constant | 34 / 28 | 1.94 / 1.61 | +0.3 / -0.4 | - / - | - / - | - / - |
| `malaria` | fast | 28 / 34 | 1.10 / 1.82 | +0.6 / +1.4 | 93% / 97% | 6.2 / 10.5 | 0.93 / 0.42 |
| `malaria` | simulated | 28 / 34 | 0.84 / 1.43 | -0.2 / -0.1 | 100% / 97% | 5.6 / 8.3 | 0.95 / 0.39 |
| `malaria` | release | 28 / 34 | 1.10 / 1.65 | +0.6 / +1.2 | 96% / 97% | 6.2 / 10.9 | 0.89 / 0.45 |
| `malaria` | release-simulated | 28 / 34 | 0.91 / 1.49 | -0.1 / -0.4 | 100% / 97% | 5.3 / 8.5 | 0.87 / 0.54 |
| `malaria` | constant | 28 / 34 | 3.95 / 3.17 | +2.7 / +2.2 | - / - | - / - | - / - |
| `scenes` | fast | 34 / 34 | 0.51 / 0.78 | -0.1 / +0.4 | 100% / 100% | 4.4 / 9.9 | 0.95 / 0.84 |
| `scenes` | simulated | 34 / 34 | 0.41 / 0.94 | -0.1 / +0.6 | 100% / 100% | 3.6 / 6.8 | 0.93 / 0.89 |
| `scenes` | release | 34 / 34 | 0.44 / 0.79 | -0.0 / +0.4 | 100% / 100% | 4.4 / 9.4 | 0.99 / 0.85 |
| `scenes` | release-simulated | 34 / 34 | 0.41 / 0.81 | -0.0 / +0.5 | 100% / 100% | 3.5 / 6.1 | 0.96 / 0.94 |
| `scenes` | constant | 34 / 34 | 1.59 / 1.86 | +0.3 / +0.6 | - / - | - / - | - / - |
| `flows` | fast | 42 / 42 | 1.05 / 1.22 | -0.6 / +0.7 | 98% / 100% | 7.9 / 9.7 | 0.75 / 0.51 |
| `flows` | simulated | 42 / 42 | 0.90 / 0.63 | -0.7 / +0.2 | 98% / 100% | 6.3 / 7.1 | 0.86 / 0.64 |
| `flows` | release | 42 / 42 | 0.85 / 1.41 | -0.3 / +0.9 | 100% / 100% | 7.7 / 9.7 | 0.79 / 0.45 |
| `flows` | release-simulated | 42 / 42 | 0.82 / 0.61 | -0.5 / +0.2 | 98% / 100% | 5.4 / 7.1 | 0.90 / 0.63 |
| `flows` | constant | 42 / 42 | 2.05 / 1.16 | +0.0 / +0.4 | - / - | - / - | - / - |
| `imaging` | fast | 33 / 32 | 0.43 / 3.14 | -0.3 / +1.2 | 100% / 100% | 4.1 / 17.5 | 0.95 / 0.70 |
| `imaging` | simulated | 33 / 32 | 0.33 / 1.63 | -0.2 / -1.0 | 100% / 100% | 3.0 / 12.1 | 0.97 / 0.87 |
| `imaging` | release | 33 / 32 | 0.52 / 2.99 | -0.3 / +1.1 | 100% / 100% | 4.0 / 17.4 | 0.95 / 0.74 |
| `imaging` | release-simulated | 33 / 32 | 0.54 / 1.77 | -0.2 / -1.0 | 100% / 100% | 3.0 / 11.9 | 0.90 / 0.83 |
| `imaging` | constant | 33 / 32 | 1.59 / 1.94 | +0.4 / +0.5 | - / - | - / - | - / - |
| `stages` | fast | 34 / 34 | 0.69 / 1.77 | -0.0 / +1.2 | 100% / 100% | 7.3 / 16.0 | 0.98 / 0.95 |
| `stages` | simulated | 34 / 34 | 0.48 / 0.79 | +0.1 / +0.5 | 100% / 100% | 5.6 / 10.4 | 0.98 / 0.92 |
| `stages` | release | 34 / 34 | 0.63 / 1.56 | -0.2 / +1.1 | 100% / 100% | 7.2 / 16.0 | 0.97 / 0.95 |
| `stages` | release-simulated | 34 / 34 | 0.46 / 0.91 | +0.2 / +0.6 | 100% / 100% | 5.0 / 10.2 | 0.99 / 0.91 |
| `stages` | constant | 34 / 34 | 6.84 / 6.40 | +2.4 / +2.5 | - / - | - / - | - / - |
| `styles` | fast | 33 / 32 | 0.91 / 1.49 | +0.2 / +1.1 | 94% / 100% | 7.3 / 13.6 | 0.76 / 0.97 |
| `styles` | simulated | 33 / 32 | 0.87 / 0.86 | -0.4 / -0.2 | 88% / 100% | 5.7 / 9.4 | 0.76 / 0.87 |
| `styles` | release | 33 / 32 | 0.81 / 1.45 | +0.1 / +1.1 | 91% / 100% | 7.0 / 13.5 | 0.79 / 0.89 |
| `styles` | release-simulated | 33 / 32 | 0.85 / 0.70 | -0.5 / -0.1 | 91% / 100% | 4.9 / 8.9 | 0.76 / 0.87 |
| `styles` | constant | 33 / 32 | 3.71 / 3.58 | -0.2 / +1.0 | - / - | - / - | - / - |
| `topics` | fast | 27 / 32 | 0.55 / 1.37 | -0.3 / -0.3 | 96% / 100% | 5.0 / 11.5 | 0.99 / 0.88 |
| `topics` | simulated | 27 / 32 | 0.42 / 0.81 | -0.1 / +0.1 | 100% / 100% | 5.1 / 8.0 | 0.96 / 0.95 |
| `topics` | release | 27 / 32 | 0.55 / 1.25 | -0.3 / -0.5 | 100% / 100% | 4.1 / 11.3 | 0.99 / 0.97 |
| `topics` | release-simulated | 27 / 32 | 0.44 / 0.81 | -0.2 / +0.3 | 100% / 100% | 3.0 / 7.3 | 0.98 / 0.95 |
| `topics` | constant | 27 / 32 | 4.21 / 3.95 | +2.2 / +2.3 | - / - | - / - | - / - |
| `translations` | fast | 28 / 23 | 0.65 / 1.85 | -0.4 / -1.7 | 100% / 100% | 7.5 / 20.3 | 0.96 / 0.92 |
| `translations` | simulated | 28 / 23 | 0.42 / 1.88 | -0.1 / -1.7 | 100% / 100% | 5.4 / 12.3 | 0.95 / 0.89 |
| `translations` | release | 28 / 23 | 0.62 / 1.87 | -0.4 / -1.6 | 100% / 100% | 7.3 / 20.3 | 0.97 / 0.91 |
| `translations` | release-simulated | 28 / 23 | 0.60 / 1.80 | -0.1 / -1.7 | 100% / 100% | 4.7 / 12.2 | 0.92 / 0.91 |
| `translations` | constant | 28 / 23 | 2.86 / 3.99 | +1.0 / +2.3 | - / - | - / - | - / - |
| `folded` | fast | 17 / 17 | 0.26 / 1.41 | -0.2 / -0.6 | 100% / 100% | 2.8 / 9.0 | 0.98 / 0.83 |
| `folded` | simulated | 17 / 17 | 0.14 / 0.91 | -0.1 / -0.3 | 100% / 94% | 2.1 / 6.0 | 0.98 / 0.83 |
| `folded` | release | 17 / 17 | 0.27 / 1.34 | -0.2 / -0.6 | 100% / 100% | 2.8 / 9.0 | 0.98 / 0.81 |
| `folded` | release-simulated | 17 / 17 | 0.17 / 0.99 | -0.2 / -0.2 | 100% / 94% | 2.1 / 5.9 | 0.98 / 0.84 |
| `folded` | constant | 17 / 17 | 2.45 / 2.64 | +1.7 / +1.0 | - / - | - / - | - / - |

### Fifth: By mix size

| Group | Method | Quotes | MAE | Bias | Coverage | Width | Rank |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Up to 50,000 rows | fast | 214 / 215 | 0.97 / 1.83 | -0.2 / +1.0 | 96% / 99% | 6.6 / 13.4 | 0.85 / 0.70 |
| Up to 50,000 rows | simulated | 214 / 215 | 0.71 / 1.23 | -0.1 / +0.2 | 97% / 98% | 5.6 / 9.5 | 0.95 / 0.82 |
| Up to 50,000 rows | release | 214 / 215 | 0.89 / 1.88 | -0.2 / +1.1 | 97% / 99% | 6.4 / 13.3 | 0.65 / 0.75 |
| Up to 50,000 rows | release-simulated | 214 / 215 | 0.70 / 1.28 | -0.1 / +0.3 | 98% / 98% | 4.9 / 9.1 | 0.90 / 0.85 |
| Up to 50,000 rows | constant | 214 / 215 | 3.62 / 3.35 | +1.2 / +1.6 | - / - | - / - | - / - |
| Up to 250,000 rows | fast | 120 / 117 | 0.79 / 1.74 | -0.3 / +0.3 | 96% / 99% | 5.7 / 13.3 | - / - |
| Up to 250,000 rows | simulated | 120 / 117 | 0.65 / 1.02 | -0.2 / +0.1 | 98% / 98% | 4.4 / 8.5 | - / - |
| Up to 250,000 rows | release | 120 / 117 | 0.77 / 1.71 | -0.2 / +0.3 | 98% / 100% | 5.6 / 13.4 | - / - |
| Up to 250,000 rows | release-simulated | 120 / 117 | 0.69 / 1.10 | -0.2 / +0.0 | 98% / 97% | 4.1 / 8.5 | - / - |
| Up to 250,000 rows | constant | 120 / 117 | 1.94 / 2.18 | +0.5 / +0.6 | - / - | - / - | - / - |
| Up to 1,000,000 rows | fast | 7 / 5 | 0.75 / 1.56 | +0.6 / -0.3 | 100% / 100% | 6.0 / 13.2 | - / - |
| Up to 1,000,000 rows | simulated | 7 / 5 | 0.42 / 1.66 | +0.2 / -1.2 | 86% / 100% | 4.7 / 9.7 | - / - |
| Up to 1,000,000 rows | release | 7 / 5 | 0.88 / 1.52 | +0.6 / -0.4 | 100% / 100% | 6.0 / 13.5 | - / - |
| Up to 1,000,000 rows | release-simulated | 7 / 5 | 0.59 / 0.80 | +0.1 / -0.7 | 100% / 100% | 4.2 / 9.2 | - / - |
| Up to 1,000,000 rows | constant | 7 / 5 | 1.74 / 1.06 | +1.2 / -0.5 | - / - | - / - | - / - |
| Up to 5,000,000 rows | fast | 3 / 5 | 0.45 / 1.52 | -0.4 / -1.4 | 100% / 100% | 3.6 / 11.5 | - / - |
| Up to 5,000,000 rows | simulated | 3 / 5 | 0.30 / 1.66 | -0.2 / -1.2 | 100% / 100% | 2.4 / 7.1 | - / - |
| Up to 5,000,000 rows | release | 3 / 5 | 0.50 / 1.54 | -0.3 / -1.4 | 100% / 100% | 3.5 / 11.1 | - / - |
| Up to 5,000,000 rows | release-simulated | 3 / 5 | 0.26 / 1.64 | -0.1 / -1.2 | 100% / 100% | 2.3 / 7.3 | - / - |
| Up to 5,000,000 rows | constant | 3 / 5 | 3.09 / 0.84 | -2.5 / -0.6 | - / - | - / - | - / - |

### Fifth: Intervals of all metrics

| Method | Coverage | Width over MAE | Sources under 85% | Markets under 85% |
| --- | --- | --- | --- | --- |
| fast | 98% | 7.35 | 2 of 88 | 17 of 208 |
| simulated | 98% | 7.21 | 1 of 88 | 12 of 208 |
| release | 98% | 7.33 | 4 of 88 | 21 of 208 |
| release-simulated | 97% | 6.73 | 4 of 88 | 24 of 208 |

### Fifth: Markets under 85%

| Method | Market | Model | Metric | Quotes | MAE | Bias | Coverage | Width | Rank |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fast | ham10000-resnet18-cameras0 | MLP | auroc | 6 | 4.22 | +4.2 | 83% | 14.2 | - |
| fast | ham10000-dinov2-cameras0 | Logistic | accuracy | 17 | 3.39 | -2.7 | 82% | 11.2 | 0.52 |
| fast | ham10000-dinov2-cameras0 | Logistic | auroc | 6 | 3.35 | -1.7 | 83% | 9.8 | - |
| fast | ham10000-dinov2-cameras0 | Logistic | sensitivity | 6 | 3.95 | -3.6 | 83% | 16.3 | - |
| fast | faces-resnet18-cameras0 | Logistic | accuracy | 17 | 1.47 | +1.4 | 82% | 4.7 | 0.84 |
| fast | faces-resnet18-cameras0 | Logistic | auroc | 6 | 1.60 | +1.5 | 83% | 5.1 | - |
| fast | faces-resnet18-cameras0 | Logistic | sensitivity | 6 | 2.83 | +2.4 | 67% | 7.0 | - |
| fast | faces-resnet18-cameras1 | Logistic | auroc | 6 | 1.06 | +0.8 | 83% | 5.6 | - |
| fast | faces-resnet18-cameras1 | Logistic | sensitivity | 6 | 1.01 | -0.5 | 83% | 5.6 | - |
| fast | scenes-dinov2-cameras1 | Logistic | sensitivity | 6 | 9.53 | -3.3 | 83% | 23.8 | - |
| fast | imaging-cameras0 | Logistic | auroc | 6 | 1.10 | +0.1 | 83% | 3.2 | - |
| fast | imaging-cameras0 | Logistic | sensitivity | 6 | 1.61 | -0.8 | 83% | 6.2 | - |
| fast | imaging-cameras1 | Logistic | auroc | 4 | 0.82 | -0.8 | 75% | 2.6 | - |
| fast | styles-cameras0 | Logistic | balanced_accuracy | 6 | 0.80 | +0.5 | 83% | 2.9 | - |
| fast | topics-wide0 | Logistic | auroc | 4 | 1.84 | -1.8 | 75% | 4.9 | - |
| fast | imaging-tall0 | Logistic | balanced_accuracy | 4 | 1.36 | +1.4 | 75% | 4.4 | - |
| fast | flows-tall6 | Logistic | balanced_accuracy | 4 | 2.19 | +1.0 | 75% | 9.0 | - |
| simulated | ham10000-dinov2-cameras0 | Logistic | auroc | 6 | 2.52 | -1.2 | 83% | 9.6 | - |
| simulated | ham10000-dinov2-cameras0 | Logistic | sensitivity | 6 | 4.40 | -3.7 | 83% | 15.5 | - |
| simulated | faces-resnet18-cameras0 | Logistic | accuracy | 17 | 1.56 | +1.4 | 71% | 4.4 | 0.85 |
| simulated | faces-resnet18-cameras0 | Logistic | auroc | 6 | 1.98 | +1.9 | 83% | 4.8 | - |
| simulated | faces-resnet18-cameras0 | Logistic | sensitivity | 6 | 2.83 | +2.4 | 83% | 8.4 | - |
| simulated | scenes-dinov2-cameras1 | Logistic | sensitivity | 6 | 9.07 | -2.6 | 67% | 19.5 | - |
| simulated | imaging-cameras0 | Logistic | sensitivity | 6 | 1.72 | -0.7 | 83% | 5.1 | - |
| simulated | imaging-cameras1 | Logistic | auroc | 4 | 0.77 | -0.8 | 50% | 1.9 | - |
| simulated | styles-cameras1 | Logistic | accuracy | 12 | 1.32 | -1.1 | 83% | 8.4 | 1.00 |
| simulated | imaging-tall0 | MLP | balanced_accuracy | 4 | 4.16 | -4.2 | 75% | 10.9 | - |
| simulated | flows-tall6 | Logistic | accuracy | 4 | 0.51 | +0.3 | 75% | 3.4 | - |
| simulated | flows-tall6 | Logistic | balanced_accuracy | 4 | 1.80 | +1.8 | 50% | 6.8 | - |

### Fifth: Failed requests

None.
