# Terms for what a sketch hides

Pairs are logistic regression / MLP, in points or percent. MAE is the mean absolute error. No sealed source was scored.

## Problem

Under [method 10](overfitting-terms.md), intervals still missed for small clinics with many rare classes, for MLPs on wide non-linear features, and for wrong labels appended to a small table. There were three causes.

- **A hard task counted as a mislabelled one.** The terms for a close fit vanished above a seller's error rate of 12%, which correct labels reach with a dozen classes. They now read its ratio to the surrogate's error rate.
- **Privacy noise counted as a shift by class.** The transport gain allows only for sampling error, so noisy class means lowered the prediction. At a site like the buyer's, that gain measures what the noise cost the surrogate.
- **No input knew that a site is like the buyer's.** Only there do unlisted classes and dropped columns reliably add. Without that factor, their terms had got no weight.

## Design

Method 11 has three further terms and nine further defects, and lacks two of method 10's (`estimation/overfitting_terms.py`). It needs no new measurement, and no price reads them.
The corpus has three new layouts and further indices, 95 markets in all, whose true scores are committed. With the constants files of method 10, from commit `e1573311`:

```sh
python -m calibration fit CORPUS CACHE --cached-only --extend FAST.json --refit clean_teachers_gain \
    --refit hidden_law_change --refit hidden_recalibration_change --refit distant_site
python -m calibration.simulated_fit CORPUS CACHE --cached-only --extend SIMULATED.json
```

The fast fit read 380 markets, with evidence from that commit. They include every market of the new layouts, and 72 real ones, all ResNet-18 with strong cameras. The simulated fit read 92.
On a Xeon with AMX, the embeddings took about 40 core-minutes, a small market's evidence 10 to 30 seconds, its true scores or its simulations 30 to 90 more, and the fast fit 10 core-minutes.

## Attempts

The first three rows are of 235 markets, in four folds of sources. The earlier layouts had been in the shipped fits, which favors those.

| Attempt | Result |
| --- | --- |
| The score model from scratch | The MAE on the earlier layouts rose from 1.70 / 2.00 to 2.16 / 2.73 for real markets, and from 2.12 / 3.77 to 2.59 / 4.65 for synthetic ones |
| The error model from scratch | 11 / 13% of the markets were under 85%, against 6 / 4% for an extension. The real markets' widths on the earlier layouts were 10 / 2% smaller |
| The whole error model under a prior at the shipped weights | Those widths were 6 / 11% smaller, but 7 / 9% of the markets were under 85%, and real logistic quotes with few rows for each feature held 86% |
| The buyer's model, cross-validated on the validation rows at two sizes | As inputs of boosted trees, its score and learning curve lowered the squared error by 1% or less. They cost 0.2 / 0.5 s a task |
| The whole quadratic margin as a term | MLP quotes of `wide_short` got worse. The term is now the part that the surrogate lacks |
| 12 defects for confounded cameras and strong penalties: a seller that errs less than the validation rows, teachers below the surrogate, the site adaptation, label groups | None changed those markets' coverage by more than 0.1 |

The defects were chosen among about 2,000 products by their likelihood on all fitted markets, so the left-out figures below are optimistic. Two forms of the nonlinear defect fitted equally well,
and the reported case of `test_mlp_interval_holds_for_wide_nonlinear_features` decided. Only `isotropic` and `bimodal` clinics show the loss from sketch noise: a fit without both gives its term no weight.

## Results

Final estimates over six metrics, for methods 9, 10 and 11. The weights of method 11 left out each market's source.

| Markets | Count | Coverage | Width | MAE |
| --- | --- | --- | --- | --- |
| Earlier layouts, real, large sellers | 20 | 99 / 99, 99 / 99, 99 / 99 | 7.5 / 12.9, 7.7 / 13.4, 7.7 / 13.3 | 1.25 / 1.97, 1.24 / 1.97, 1.25 / 1.98 |
| The same, small sellers | 11 | 97 / 100, 98 / 100, 98 / 100 | 16.8 / 19.3, 17.4 / 20.8, 17.4 / 20.1 | 2.61 / 2.07, 2.57 / 2.05, 2.70 / 2.09 |
| Earlier layouts, synthetic, large sellers | 49 | 96 / 98, 97 / 98, 97 / 98 | 8.3 / 14.5, 8.7 / 14.9, 8.8 / 15.1 | 1.33 / 2.44, 1.32 / 2.45, 1.33 / 2.44 |
| The same, small sellers | 123 | 96 / 97, 96 / 97, 96 / 97 | 11.0 / 20.0, 11.4 / 20.2, 11.7 / 20.7 | 2.05 / 3.44, 2.05 / 3.44, 2.08 / 3.50 |
| `long_tail_clinics`, synthetic | 39 | 81 / 84, 87 / 91, 98 / 98 | 13.8 / 12.3, 16.5 / 15.6, 18.2 / 17.0 | 5.29 / 4.29, 4.62 / 3.82, 3.37 / 3.05 |
| `encoded_mixes` | 24 | 98 / 94, 99 / 95, 99 / 98 | 9.1 / 18.2, 9.3 / 19.1, 9.4 / 19.9 | 1.37 / 3.24, 1.36 / 3.23, 1.37 / 3.04 |
| `confounded_cameras`, synthetic | 14 | 90 / 98, 92 / 98, 92 / 98 | 8.2 / 20.9, 9.2 / 21.4, 10.1 / 22.0 | 2.00 / 3.37, 1.91 / 3.37, 2.00 / 3.41 |
| `few_rows_per_feature`, synthetic | 6 | 91 / 80, 98 / 93, 98 / 92 | 21.5 / 14.8, 39.6 / 20.5, **47.1** / 19.7 | 6.03 / 5.18, 5.91 / 4.99, 5.54 / 5.05 |
| An append with wrong labels, synthetic | 102 | 84 / 89, 87 / 92, 92 / 94 | 19.2 / 26.8, 21.8 / 30.9, 25.5 / 33.0 | 6.22 / 7.33, 6.43 / 7.60, 6.33 / 7.37 |

Simulated intervals of `long_tail_clinics` went from 84 / 91 to 98 / 98, and their width from 22 / 28 to 27 / 33. On three real `cameras` markets it is 8.4 / 10.5, against 7.7 / 9.8 for method 9.
Screening intervals of real small clinics narrowed from 22 / 26 to 21 / 23, and with a long tail from 40 / 37 to about 33.

[Accuracy](../docs/measurements/accuracy.md#held-out-markets) has the held-out markets of indices 102 to 105, which were scored once, with the final constants. `long_tail_clinics` and `encoded_mixes` span
the class counts and the periodic features of two variants, so those are now only new seeds.

## Prices

Over 8,451 screening estimates of accuracy, the sum of the positive cap gains is 0.2% above that of method 9, because the covariates' ranges grew.

The [cheating benchmark](../docs/measurements/cheating.md) ran in one process. Each cell has the earnings over their limit in that page's table, and then now. No cheat's excess gain rose.

| Cheat | `dermatology`, now on 7 of the 8 seeds | `teacher` |
| --- | --- | --- |
| None | 0.92, 0.91 | 0.71, 0.72 |
| 4 exact copies | 1.40, 1.38 | 1.22, 1.22 |
| The best jittered copies | 1.54, 1.50 | 1.19, 1.19 |
| Interpolated rows | 1.32, 1.27 | 1.02, 1.05 |
| Rows from a fitted mixture | 1.37, 1.35 | 0.45, 0.45 |
| Pilots without noise | 1.09, 1.08 | 0.83, 0.83 |
| Pilots from another table | 0.51, 0.37 | 1.62, 1.64 |

At the shipped share of 0.45, `calibration.price_cap` gave a cheat's excess of 0.07 points, and honest offers priced at 0.68 of their delivered gain. [As before](cheats-remeasured.md), no share reaches 0.8, so the share stays. It took 65 core-minutes.

## Left open

- MLPs' screening intervals for a mislabelled table with few rows for each feature hold 81% of the time on synthetic markets, and held 68 and 78%. Only approximate ranking entries state them alone.
- Single markets still miss: 5 / 4% are under 85%. They include both held-out `isotropic` markets with a strong penalty, whose MLP quotes were 4 and 16 points too high.
- Simulated MLP gains of small clinics are 7 to 9 points too low, within their intervals.
- No narrower interval was tried for a larger feature scale or a site's own signal. Both come from weights that the price cap reads.
- After an erasure that leaves wrong labels, 86 / 94% of the intervals held on 21 markets.

## An independent check

An independent model tester wrote new generators, and compared fast quotes before and after these terms with scikit-learn. All ran in one process, with simulated privacy noise and new seeds.
Each mix was quoted for accuracy, balanced accuracy and AUROC, so the quotes of one market are correlated. MLP scores are means of two seeds. No sealed source was used.

| Kind | Markets | Quotes | Coverage, before and after | Width | MAE |
| --- | --- | --- | --- | --- | --- |
| Small clinics, 8 to 18 classes, 320 to 768 synthetic features | 7 | 84 | 96%, 100% | 19.0, 20.2 | 3.9, 2.5 |
| Small clinics, 10 long-tailed classes, 128 Fashion-MNIST features | 9 | 81 | 80%, 85% | 15.1, 15.1 | 4.2, 4.1 |
| The same, for balanced accuracy only | 9 | 27 | **41%, 56%** | 22.6, 22.7 | 9.7, 9.4 |
| MLPs on 384 to 640 nonlinear features | 19 | 114 | 89%, 96% | 9.8, 10.8 | 3.1, 2.5 |
| Ordinary Fashion-MNIST markets, logistic regression | 5 | 45 | 93%, 93% | 4.5, 4.5 | 0.7, 0.7 |
| The same, MLP | 5 | 45 | 100%, 100% | 9.6, 9.6 | 0.9, 0.9 |

In every miss, the true gain was above the interval. The terms help wide features and leave ordinary widths alone, but [small clinics with fewer features still missed](bugs/narrow-small-clinic-interval-misses.md).
