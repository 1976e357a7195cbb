# Estimates with many classes or many rows

## Problem

Once [the fusion selected](fusion-selects.md), the logistic surrogate was 70% of a first answer with 60 classes: 180 to 300 ms a fit, against 1.5 ms with 8 classes.
Its products ran at 120 GFLOP/s, near the core's limit. But it took up to 43 gradients on up to 20,000 rows.

Figures are from the tuning markets of that entry, on a shared Zen 5.

## The preconditioner

A class that the seller lacks has its curvature at a few of the buyer's rows, far from the mean of all rows. The Kronecker product of one class Hessian and one second moment misses that.
These are the millinats above the former solver's result, as the mean of five mixes.

| Initial Hessian | After 4 gradients | 8 | 12 | 16 |
| --- | ---: | ---: | ---: | ---: |
| Kronecker, about each class's mean | 243 | 56 | 22 | 10 |
| A block for each class, about its mean | 103 | 35 | 15 | 6 |
| **That, with a bounded step** | 81 | 23 | 9 | 4 |

The former solver needed about 24 gradients for the last row's 12. Exact blocks converged no sooner in the first 12, and cost three gradients each.
The blocks need no product of the probabilities, which was a fifth of a gradient, and no eigendecomposition in each step.

Stopping the former solver early failed: its score after 6 gradients was 2 to 5 points too high, because the fit had not yet overfitted the rare classes.

## The buyer's rows

With class weights, the surrogate read up to 16,384 of the buyer's rows, in the classes' own shares. It now samples by class weight and by the free model's error.
At 60 classes, 3,840 rows lowered the surrogate's score by 0.8 points, and 2,560 by 1.8. With 6,144, the bias of the predicted gain is that of all rows.

| Cumulative, 36 mixes | Ms a fit | Change of the logistic prediction: mean; RMS | Of the MLP's |
| --- | ---: | --- | --- |
| 0.5.0 | 180 | | |
| The preconditioner, and a tolerance that grows with the weights | 54 | 0.20; 0.34 | 0.01; 0.10 |
| The sample | 47 | 0.12; 0.34 | -0.01; 0.11 |

With 8 classes a fit went from 1.5 to 1.1 ms, and the logistic predictions changed by -0.04; 0.15.

## Many validation rows

The true gain of partial AUROC, sensitivity and binary AUROC does not depend on the share of positive rows. So the estimator and the price split read a task with up to 8,192 rows of each side.
Other metrics keep the classes' shares, in 16,384 rows or as many as leave 400 of each class and subgroup. The delivered score reads all rows.

A sample of 8,192 balanced rows moved one prediction by 1.1 points, so that size was doubled. Sorting the rows by the baseline's confidence would lower the variance,
but one row that another processor rounds differently would then shift the whole sample.

## The stacks of a rare class

Each stack of the fusion read every n-th of over 8,192 rows, which left about 8 positive rows of a `screening` task. A case-control sample keeps them all, at the same cost.
On six such tasks, a search's margin on test rows went from 1.0 to 2.4 points (0.1 in 0.5.0), and a named mix's from 0.3 to 1.1.
A quote of an earlier method is delivered with the earlier sample, since its score was measured with that.

## The index scan

8-bit products, and rows that are sampled by the free model's error, took the scan of 400 sellers from 460 to 184 ms at 60 classes, and from 76 to 37 ms at 8.
The fused score's rank correlation with a seller's test margin rose from 0.47 to 0.55, and from 0.73 to 0.74.

## The estimate of a rare class

These are single sellers on three `screening` buyers, against scikit-learn on their real rows. The change is that of both samples: the buyer's rows and the validation rows.

| Points | Count | Mean absolute error: 0.5.0; now | Interval's width |
| --- | ---: | --- | --- |
| Logistic | 12 | 8.2; 5.8 | 34; 32 |
| MLP | 6 | 11.5; 8.4 | 70; 76 |

Both are still too high on average. No real training was compared at 60 classes.

## What remains

This is a `diagnosis` ranking and a budget of 70% among 396 sellers, which repeat 44, as the mean of six tasks. A bound counts the matrix products at 150 GFLOP/s, and the scan's at six times that.

| Stage | Calls | Ms | Bound | What keeps it there |
| --- | ---: | ---: | ---: | --- |
| Logistic surrogates | 44 | 1,780 | 1,000 at 12 gradients | The count. An exact entry takes two fits if its seller has stored counts, and each point of a price needs its cap |
| The estimator's measurements | 48 | 640 | | About 20 passes over the logits, and a stack |
| Pilots' logits | 58 sellers | 460 | 300 | 24 of its 82 passes repeat a seller, for its stored counts or after an eviction |
| The fusion's stacks | 110 | 420 | | Their sources exceed the core's cache |
| Index scan | 396 sellers | 240 | 60 | Three softmaxes for each seller |
| Forward selections and Shapley values | 63 | 200 | | One pass over the terms for each mix |
| MLP surrogates; densities | 4.5; 58 | 150 | | |
| Other | | 820 | | The teachers' mixtures, the caches' copies and the interpreter |
| **Total** | | **4,710** | | |

On a new task without a ranking, a search takes 0.97 s, a budget 2.5 and a curve 3.6. The aim for a curve was three searches.

| CPU s of one buyer's two tasks | First search | Ranking | Then a budget |
| --- | ---: | ---: | ---: |
| 396 sellers, 3,207 validation rows | 1.2 | 3.0 | 2.1 |
| 3,960 sellers | 4.0 | 5.6 | 6.0 |
| 32,070 rows | 5.0 | 12.9 | 21.5 |

With 60 Zipf classes, the smallest has under 400 rows, so no sample applies. A seller's arrays then take over 20 MB, and a budget's sellers exceed the cache.
A sample for each class would need class weights in the site adaptation and in the covariates. Ten times the classes exceeds the limit of 512, and was not measured.

A replay of `wide`, with a ranking, a search and 40 Zipf quotes for each task, went from 74 to 56 ms a quote. The aim was 0.4 of the time.
A third of the rest is final estimates, of which a named mix needs two: one for its named sellers, and one for those that are sold. A fifth is new sellers' logits and stacks.
No term of the estimator was removed, because none was ablated on changed tables.
