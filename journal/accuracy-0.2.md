# The accuracy of release 0.2.0

Errors are in points and coverage in percent. `a/b` is logistic regression/MLP, and MAE is the mean absolute error.

These runs used method 5 at `40ac1c1`, on 21 markets of real image embeddings, 384 to 2,048 wide, 12 synthetic ones, and two of a held-out encoder.
They were not repeated, and are the only measurement of searches on clusters against real training. The intervals have been replaced. The figures for purchases predate the
[wider retries](../docs/concepts/delivered-model.md) of a delivered MLP.

| Target | Result |
|---|---|
| MAE of 1.0/1.5 on each market | **Missed.** Met on 8/8 real and 8/4 synthetic markets |
| Half the MAE of projektor and of a constant | Met overall for accuracy, narrowly for real MLPs. **Missed** on several sources, and mostly against the constant for other real metrics |
| Rank correlation of 0.8, real | Met, except for **sensitivity** and `plankton`'s logistic accuracy |
| Coverage of 85 to 96% | Of 152 figures by source below, **16 are lower**, mostly for sensitivity and AUROC, and 50 higher |
| Width of 5 MAE, real accuracy | **5.3**/4.8 |
| Half the regret of simple strategies | Met: 0.18 and 0.45 on real embeddings |
| 0.7 of tuned pooled training's margin | 0.72; **0.47 and 0.63** on the held-out encoder |

MLP quotes are 2.9 points too high on `gtsrb`, 2.0 too high on `mednist` and 1.9 too low on `plankton`.
Sensitivity is 6 to 12 points too high for some tasks on 2,048 features. With 100 classes or more, sellers of up to
6,000 rows may not be listed, which refused 272 requests. No other request failed.

## Method

Build the [corpus](../calibration/corpus/README.md) and the [calibration](../docs/internals/estimator.md#the-calibration), then:

```sh
python -m benchmarks.accuracy collect CORPUS --left-out CALIBRATION_CACHE
python -m benchmarks.accuracy collect CORPUS MARKETS_OF_UP_TO_64_CLASSES --label 0.1.0 --release-python PYTHON
python -m benchmarks.accuracy projektor CORPUS
python -m benchmarks.accuracy report CORPUS --compare 0.1.0 --plot accuracy.png
```

Each market ran once, at `40ac1c1`. Seven at a time took 25 minutes on a shared 32-core AMD EPYC.
The report has every metric for every source.

- Each cluster's constants were fitted without its image set or family. The design was chosen on all sources
  but the **bold** ones; `plankton-vit` is a new encoder, not new images. Release 0.1.0 was fitted on `fashion` and
  every family but `imaging`, and refuses markets of over 64 classes (*).
- The constant is each task's median true gain, in hindsight. Rank is Spearman's correlation within a task.
- projektor is our implementation of Kang, Just, Sahu and Jia (NeurIPS 2023), on the sellers' raw rows, with
  66 pilots each of 1,000 and 4,000 rows. Its better form is shown.
- No set shows skin, cameras and label errors are simulated, and large real sellers share many rows.

## Sellers of 20,000 rows or more

Buyers have 250 to 3,000 training rows and at least 2,000 validation rows.

| Metric | MAE | 0.1.0 | Constant | projektor | Rank | Coverage | Width |
|---|---|---|---|---|---|---|---|
| Real accuracy | 1.5/2.0 | 3.0/3.4* | 3.8/4.0 | 6.3/5.6 | 0.88/0.90 | 94/95 | 7.7/9.7 |
| Real balanced | 2.2/2.7 | 3.2/4.0* | 4.7/4.8 | 6.6/6.0 | 0.86/0.88 | 93/93 | 10.4/12.1 |
| Real AUROC | 0.8/1.1 | 1.6/1.7* | 1.2/1.7 | 3.3/2.6 | 0.80/0.80 | 89/89 | 3.8/5.4 |
| Real sensitivity | 2.0/3.1 | - | 2.4/3.4 | 6.7/5.4 | 0.57/0.69 | 80/84 | 9.5/12.1 |
| Synthetic accuracy | 0.8/1.7 | 0.8/1.6 | 5.9/6.1 | 6.1/7.0 | 0.95/0.91 | 94/94 | 3.9/8.7 |
| Synthetic balanced | 1.0/2.0 | 1.1/1.9 | 4.1/4.5 | 4.3/4.9 | 0.94/0.91 | 96/96 | 5.8/10.6 |
| Synthetic AUROC | 0.7/1.2 | 0.6/1.4 | 2.6/2.9 | 2.7/4.1 | 0.94/0.88 | 92/96 | 3.4/7.1 |
| Synthetic sensitivity | 1.3/2.7 | - | 6.5/8.1 | 8.1/10.8 | 0.88/0.83 | 92/89 | 6.1/14.2 |

| Accuracy | MAE | 0.1.0 | Constant | projektor | Rank | Coverage | Width |
|---|---|---|---|---|---|---|---|
| `cifar10` | 0.6/0.8 | 1.3/1.0 | 1.4/1.5 | 7.0/5.3 | 0.85/0.87 | 92/100 | 3.2/5.0 |
| `fashion` | 1.0/1.0 | 2.1/2.0 | 2.6/3.5 | 3.4/3.6 | 0.93/0.94 | 97/97 | 5.1/6.1 |
| `cifar100` | 1.5/1.6 | 4.1/1.7* | 2.7/2.4 | 5.1/4.2 | 0.88/0.85 | 96/100 | 8.6/8.2 |
| `gtsrb` | 2.0/3.2 | 5.5/5.7 | 2.8/3.8 | 6.4/4.1 | 0.91/0.89 | 91/89 | 7.9/11.7 |
| `tiny_imagenet` | 1.0/1.7 | 1.2/2.0 | 2.0/2.3 | 3.6/4.7 | 0.94/0.87 | 96/95 | 4.9/8.1 |
| `mednist` | 2.4/3.3 | 3.0/7.9 | 11.4/11.3 | 12.1/6.9 | 0.89/0.95 | 87/88 | 15.4/19.4 |
| `plankton` | 1.7/2.4 | 4.3/2.1* | 3.5/3.3 | 3.7/3.7 | 0.76/0.91 | 99/97 | 8.8/8.9 |
| **`plankton-vit-tail`** | 1.0/1.8 | - | 2.4/2.6 | - | 0.92/0.94 | 100/100 | 6.7/9.5 |
| **`plankton-vit-binary`** | 1.2/2.2 | - | 7.8/7.1 | - | 0.96/0.99 | 92/92 | 5.2/9.0 |
| `dermatology` | 0.4/1.4 | 0.3/1.1 | 2.9/3.2 | 3.3/4.8 | 0.99/0.93 | 96/92 | 2.3/6.4 |
| `histogram` | 0.7/2.1 | 0.7/2.1 | 7.7/5.0 | 4.9/6.3 | 0.98/0.94 | 100/100 | 3.8/9.6 |
| `spherical` | 1.1/1.9 | 1.2/1.6 | 5.0/5.1 | 4.9/4.7 | 0.98/0.94 | 84/80 | 4.8/6.1 |
| `teacher` | 0.5/2.2 | 0.4/2.1 | 6.5/6.8 | 8.0/6.4 | 1.00/0.98 | 100/96 | 3.3/10.4 |
| `modes` | 0.8/2.3 | 1.1/1.5 | 8.4/10.9 | 5.4/4.0 | 0.94/0.92 | 100/92 | 5.0/10.9 |
| `factors` | 1.1/1.2 | 1.7/1.4 | 1.2/1.2 | 2.2/6.5 | 0.88/0.89 | 96/100 | 5.4/7.2 |
| `parts` | 1.1/0.5 | 1.4/0.5 | 1.5/0.7 | 1.3/0.9 | 0.79/0.56 | 88/100 | 3.8/5.1 |
| `manifolds` | 0.9/1.0 | 0.9/1.4 | 3.0/2.0 | 4.8/4.0 | 0.95/0.92 | 79/92 | 2.8/6.0 |
| `boundary` | 0.7/2.1 | 0.3/1.1 | 9.4/7.0 | 7.1/7.6 | 1.00/0.97 | 96/92 | 3.3/9.5 |
| **`imaging`** | 0.9/2.3 | 0.7/2.5 | 11.1/14.3 | 9.9/7.1 | 0.98/0.96 | 98/96 | 4.8/13.4 |

## All requests

| Accuracy, both models | Real MAE | 0.1.0* | Coverage | Synthetic MAE | 0.1.0 | Coverage |
|---|---|---|---|---|---|---|
| 600 validation rows | 2.4 | 3.3 | 95 | 1.6 | 1.9 | 96 |
| Buyer of 10,000 rows | 1.4 | 2.6 | 91 | 1.0 | 1.3 | 94 |
| Buyer of 100,000 rows | 0.7 | 6.8 | 100 | 0.3 | 2.5 | 96 |
| Mixes of 12 to 30 | 1.7 | 3.5 | 96 | 1.1 | 2.0 | 97 |
| One seller of 1,000 rows | 3.3 | 4.8 | 92 | 1.6 | 2.9 | 88 |
| Chosen by a search | 1.3 | 2.1 | 100 | 0.8 | 1.0 | 95 |
| Optimized weighting | 1.5 | - | 93 | 1.0 | - | 93 |
| Balanced class weights (balanced accuracy) | 2.6 | - | 92 | 2.2 | - | 98 |
| Label groups (sensitivity) | 3.2 | - | 96 | 3.3 | - | 90 |

| Coverage | Accuracy | Balanced | AUROC | Sensitivity |
|---|---|---|---|---|
| Real | 94/95 | 93/94 | 90/91 | 84/88 |
| Synthetic | 95/95 | 97/95 | 91/95 | 92/89 |
| `cifar10` | 94/97 | 91/92 | 97/92 | 79/91 |
| `fashion` | 94/97 | 94/96 | 99/94 | 89/92 |
| `cifar100` | 94/98 | 89/96 | 78/84 | 71/85 |
| `gtsrb` | 90/95 | 96/94 | 83/90 | 76/84 |
| `tiny_imagenet` | 95/91 | 96/92 | 100/97 | 99/97 |
| `mednist` | 92/92 | 91/90 | 86/83 | 99/92 |
| `plankton` | 98/97 | 94/94 | 85/97 | 77/76 |
| **`plankton-vit-tail`** | 98/92 | 100/100 | 92/94 | 100/85 |
| **`plankton-vit-binary`** | 98/94 | 100/99 | 91/87 | 98/85 |
| `dermatology` | 97/93 | 100/95 | 92/97 | 89/95 |
| `histogram` | 100/96 | 97/97 | 98/98 | 89/91 |
| `spherical` | 86/85 | 91/91 | 83/89 | 94/69 |
| `teacher` | 96/97 | 99/99 | 76/100 | 87/89 |
| `modes` | 100/96 | 100/100 | 96/98 | 98/94 |
| `factors` | 99/100 | 100/99 | 96/89 | 93/94 |
| `parts` | 91/100 | 94/97 | 94/100 | 83/97 |
| `manifolds` | 89/95 | 91/96 | 100/98 | 94/87 |
| `boundary` | 95/92 | 96/81 | 91/85 | 93/83 |
| **`imaging`** | 98/93 | 97/95 | 90/96 | 96/86 |

Since that run, rounding no longer excludes a score of 100 from an interval. On `gtsrb-resnet18-native`, repeated
at `8fcd737`, that moved the coverage of sensitivity from 70/80 to 98/80. On `plankton-dinov2-native` it moved only from 27/62 to **65/62**.

## Searches and purchases

A search chooses at most two of five sellers. Its regret is the true gain lost against the best affordable choice.
Margins are test scores over the best free model, where tuned pooled training beats that model; an unsold
seller counts as 0. The last column counts the delivered gain's intervals that held.

| Markets | Regret | Largest first | Nearest first | Sold | Delivered margin | Pooled margin | Ratio | Held |
|---|---|---|---|---|---|---|---|---|
| Real | 0.65 | 3.68 | 1.43 | 83 of 105 | 3.29 | 4.59 | 0.72 | 89 of 90 |
| Synthetic | 0.53 | 5.29 | 3.99 | 9 of 13 | 3.21 | 2.64 | 1.22 | 25 of 25 |
