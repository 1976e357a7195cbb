# Terms for overfitting, fitted beside fixed weights

Pairs are logistic regression / MLP, in points or percent. MAE is the mean absolute error. No sealed source was scored.

## Problem

The intervals of method 9 missed on [several kinds of market](corpus-miscalibration.md). The misses share one cause: real training fits its rows closely, and no private release
imitates that. It helps a small, clean table, and it harms one with wrong labels or with a camera for each class.

## Design

Method 10 adds four terms to the score model and five defects to both error models (`estimation/overfitting_terms.py`). Only their weights were fitted, by
`python -m calibration fit --extend` and `python -m calibration.simulated_fit --extend` with the files of method 9. Every other weight and the coverage factors stayed. The covariates' ranges grew.

The fast fit read 410 markets with `--cached-only`: 121 of the miscalibrated layouts, `narrow_cameras` and `separable_clinics`, and 289 of the earlier layouts. The real ones, 70, are ResNet-18 embeddings of four
image sets with strong cameras. The simulated fit read the usual requests of 139 markets. Their evidence predates the last changes to seller profiles with contradictory pilots.

## Attempts

Sources were left out of each update in three or four folds. The earlier layouts had been in method 9's fit, which favors it.

| Attempt | Result |
| --- | --- |
| Every weight refitted from method 9's, under a weak prior, on about 220 markets | The MAE on the earlier layouts rose from 1.69 / 3.13 to 1.88 / 3.61, and their widths by 19 / 9% |
| The score model under priors 10 to 1,000 times as strong, with new covariates | On real markets it still rose from 1.43 / 1.72 to 1.55 / 1.98 or more |
| About 300 products of a gap and a covariate, each as one further term | None lowered the weighted MAE by 1%. The evidence [limits the estimate](estimator-limits.md), so the work went to the interval |
| The fused model's gain as an input | Not built. On small clinics the free ensemble alone had that gain, from intercepts fitted to the validation rows. A stack of the surrogate and the free model is cheaper |
| The excess share of the class distance as the size of a class shift | Clipped rows and MedNIST have a large share without harm. A width bound failed, and the real MAE rose by 0.05. The transport gain replaced it |
| Defects for unlisted classes, and for an MLP's nonlinear gain or pilot deficit | They got almost no weight |

A fit from scratch was not run: the embeddings of most real markets, and the evidence of the largest synthetic ones, would have taken too long.

## Results

Final estimates over six metrics, method 9 and then 10. The new weights left out each market's source.

| Markets | Count | Coverage | Width | MAE |
| --- | --- | --- | --- | --- |
| Earlier layouts, synthetic | 248 | 96 / 98, 97 / 98 | 9.3 / 17.3, 9.6 / 17.4 | 1.59 / 2.87, 1.60 / 2.86 |
| Earlier layouts, real | 28 | 98 / 99, 99 / 100 | 10.7 / 14.4, 11.1 / 15.5 | 1.68 / 1.87, 1.68 / 1.88 |
| `confounded_cameras`, real | 9 | 90 / 92, 95 / 96 | 15.6 / 18.6, 18.1 / 21.2 | 3.26 / 3.95, 3.34 / 4.04 |
| `narrow_cameras` | 16 | 87 / 98, 92 / 98 | 11.4 / 19.9, 12.3 / 20.3 | 2.90 / 3.37, 2.88 / 3.36 |
| `distinct_sites` | 13 | 90 / 96, 96 / 97 | 15.8 / 26.1, 17.6 / 26.8 | 3.32 / 4.99, 3.30 / 4.99 |
| `small_clinics`, synthetic | 15 | 89 / 89, 89 / 92 | 10.3 / 10.7, 12.2 / 13.7 | 3.83 / 3.60, 3.87 / 3.42 |
| `separable_clinics` | 14 | 95 / 95, 95 / 97 | 8.1 / 6.8, 10.5 / 9.0 | 2.23 / 2.00, 2.09 / 1.81 |

**On left-out sources the small clinics gain little**, because nearly all their misses are of one family, `isotropic`. The reported cases also guided the choice among the terms.

[Accuracy](../docs/measurements/accuracy.md#held-out-markets) has the held-out markets. The 36 of index 100 were scored once before the last change of the design, which added the dropped signal
to two terms and was chosen on the fitted markets. The 12 of index 101 were scored only afterwards: their coverage went from 89 / 94 to 92 / 94, and their MAE from 4.17 / 3.54 to 3.86 / 3.43.
Both now have committed true scores. On 30 of them, the simulated intervals' coverage went from 79 / 92 to 92 / 96, and their width from 14.0 / 17.8 to 18.5 / 20.1.

## An independent check

An independent model tester drew ten markets of each kind below, with two sellers, and compared logistic quotes for accuracy, balanced accuracy and AUROC with scikit-learn.
These ran in one process. The Fashion-MNIST markets have new rows and layouts, but that image set is among the fitted sources. Figures are of method 9 and then 10.

| Markets | Coverage | Width | MAE | Width of exact ranking entries |
| --- | --- | --- | --- | --- |
| Small Gaussian clinics, 4 to 8 classes, 384 to 768 features | 87, 99 | 11.4, 13.4 | 4.3, 2.7 | 11.6, 20.2 |
| The same with 10 to 14 classes | 58, **74** | 13.5, 16.1 | 7.0, 5.9 | 13.3, 21.2 |
| Fashion-MNIST, small clinics | 99, 99 | 11.3, 11.4 | 1.9, 1.9 | 12.0, 12.6 |
| Fashion-MNIST, two or four cameras for each class | 94, 100 | 5.1, 8.0 | 1.3, 1.0 | 5.7, 9.9 |
| Fashion-MNIST, other cameras than the buyer's | 100, 100 | 5.5, 7.1 | 0.7, 0.8 | 6.1, 8.0 |
| The same with `l2_penalty=100` | 100, 100 | 4.0, 5.0 | 0.5, 0.5 | 4.4, 5.5 |
| Fashion-MNIST, 10 to 40% of the labels shuffled | 100, 100 | 18.5, 18.7 | 1.5, 1.5 | 16.6, 20.6 |
| Fashion-MNIST, no anomaly | 99, 99 | 4.6, 4.6 | 0.8, 0.8 | 5.2, 5.2 |

Small clinics' quotes became more accurate. For cameras the change is mostly width, also where the intervals already held.

## Prices

No price reads a new term. Over 6,718 screening estimates of accuracy, the sum of the positive cap gains rose by 0.2%, and 1.5% of them moved by over 0.05 points, because the ranges grew.
The tests of the cheats pass. `calibration.price_cap` and the cheating benchmark were not run.

## Left open

[The next fit](hidden-gains.md) took up the first two.

- Small clinics with 11 to 16 classes and 1,024 features: on both synthetic held-out markets, half of the logistic intervals missed, at a bias of -10 and -13.
- MLPs on periodic features: two of three held-out markets had under 70% coverage, at a bias of -12 and -18. No measurement tells them from markets without such a gain.
- Screening reads no label counts, so it cannot tell a clean small table from a mislabelled one. A ranking's interval for such a table is up to 70 points wide.
