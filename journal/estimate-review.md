# Review of both estimates and the detection metrics

## Problem

Method 8, the simulated estimate, the [cheaper quotes](quote-cost.md) and the metrics `partial_auroc` and `average_precision` had been tested only by their authors.

## Method

`benchmarks/unseen_markets` has six new kinds of market, and its own scikit-learn ground truth. They were written without reading the corpus's generators. One parameter changed
before any quote: the noise of `heartbeats`, to raise its baselines over 90%. Nothing was tuned on the results. **Once a design is chosen on these markets, they are no longer unseen.**

| Market | Features, classes | Property | True accuracy gains |
| --- | --- | --- | --- |
| `spectra` | 192, 6 | Each site shifts and blurs the peaks | -30 to 6 |
| `heartbeats` | 160, 5 | Baselines of 93% and 94% | 0 to 4 |
| `periodograms` | 128, 14 | Three of four sellers have 30% random labels | -15 to 4 |
| `phases` | 512, 8 | Non-linear, with mixes of up to 160,000 rows | 7 to 27 |
| `genotypes` | 256, 3 | Discrete features, with pairwise effects | -2 to 12 |
| `assays` | 48, 2 | Log-normal, with omitted values, other units and 10% positives | -2 to 1 |

Each has two buyers, two models, six metrics and four mixes: 576 requests, each under both estimates. Each cluster ran once, with privacy on and the constants of `8811a8f5`.
Its sellers had enrolled before that refit. No request failed. The errors of one market are correlated, so these are six samples rather than 576.

The logistic truth first used `tol=1e-5`, and then scikit-learn's default. That moved the gains by 0.1 on average, and the coverage by one quote.
For two MLP mixes, the truth is within 0.4 points of `simulation.ground_truth` for accuracy, balanced accuracy and AUROC, and within 1.0 for the detection metrics.

## Errors

Pairs are logistic / MLP, and bold figures miss a target. [The manual](../docs/measurements/accuracy.md#markets-outside-the-corpus) has each metric. For accuracy, with 8 quotes a figure:

| Market | Fast: MAE | Bias | Coverage | Width | Simulated: MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `spectra` | **3.6** / **3.3** | -2.1 / -3.3 | 100% / 100% | 16.7 / 18.5 | **4.7** / **1.8** | -4.4 / -1.5 | **75%** / 100% | 20.9 / 12.4 |
| `heartbeats` | 0.4 / 0.8 | -0.4 / -0.8 | 88% / 100% | 2.2 / 4.2 | 0.5 / 0.5 | -0.5 / -0.5 | **75%** / 100% | 1.9 / 2.5 |
| `periodograms` | **1.8** / **3.5** | -1.6 / -1.6 | 100% / 100% | 11.3 / 14.8 | 0.6 / **2.2** | -0.5 / -1.3 | 100% / 88% | 8.6 / 8.8 |
| `phases` | 0.5 / **6.6** | +0.1 / -6.6 | 100% / **50%** | 5.5 / 14.0 | 0.5 / **4.1** | 0.0 / -4.1 | 100% / 88% | 7.0 / 11.5 |
| `genotypes` | 0.5 / 1.9 | +0.1 / +0.3 | 100% / 100% | 7.2 / 13.2 | 0.8 / **1.7** | -0.2 / -1.6 | 100% / 100% | 6.3 / 11.2 |
| `assays` | 0.3 / 0.6 | -0.3 / +0.4 | 100% / 100% | 2.9 / 5.8 | 0.6 / 0.5 | -0.5 / -0.1 | 100% / 100% | 2.2 / 4.2 |

For all six metrics, with 48 quotes a figure:

| Market | Fast: MAE | Bias | Coverage | Width | Simulated: MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `spectra` | 5.0 / 3.8 | -2.8 / -3.8 | **75%** / 100% | 15.9 / 20.3 | 5.3 / 1.9 | -4.2 / -1.8 | **58%** / 100% | 17.6 / 13.9 |
| `heartbeats` | 0.5 / 0.3 | -0.1 / -0.3 | 85% / 100% | 1.8 / 2.2 | 0.3 / 0.2 | -0.3 / -0.2 | 85% / 100% | 1.8 / 1.2 |
| `periodograms` | 1.7 / 3.7 | -1.3 / -1.7 | 98% / 98% | 10.8 / 17.7 | 1.1 / 2.6 | +0.5 / -1.6 | 100% / 96% | 8.4 / 12.3 |
| `phases` | 0.5 / 5.1 | -0.2 / -5.1 | 100% / **81%** | 6.5 / 15.0 | 0.8 / 3.0 | -0.4 / -2.9 | 100% / 98% | 8.2 / 11.8 |
| `genotypes` | 0.9 / 4.5 | 0.0 / -4.0 | 100% / 98% | 8.8 / 19.2 | 1.4 / 5.7 | +0.1 / -5.6 | 94% / **79%** | 7.2 / 15.8 |
| `assays` | 2.5 / 2.4 | -2.1 / -1.1 | 92% / 100% | 8.8 / 18.5 | 1.6 / 4.8 | -0.7 / -4.7 | **79%** / 96% | 6.2 / 18.4 |

- **MLP quotes are too low on all six markets**, under both estimates: by 2.7 and 2.8 points overall. The worst metric is partial AUROC, at 4.8 and 5.6.
- **Simulation helps the MLP's accuracy, but no logistic metric by much.** Its logistic coverage is 86% against 92%, and 77% for partial AUROC.
- Of the 72 combinations of a market, model and metric, 11 have under 85% coverage for the fast estimate, and 16 for the simulated one. Two misses in 8 suffice.

The largest misses:

| Market | Task | Estimate | True | Predicted | Interval |
| --- | --- | --- | --- | --- | --- |
| `spectra` | Logistic, partial AUROC, one seller | Simulated | 7.7 | -5.1 | -13.7 to 0.9 |
| `genotypes` | MLP, partial AUROC, four sellers | Simulated | 32.1 | 15.9 | 4.2 to 28.0 |
| `spectra` | Logistic, partial AUROC, one seller | Fast | 7.7 | -1.8 | -10.3 to 4.9 |
| `phases` | MLP, accuracy, one seller | Fast | 24.2 | 15.1 | 8.8 to 21.4 |

On the [market of ISIC 2024's shape](../docs/measurements/deliveries.md#rare-classes), an MLP's average precision was quoted 5.7 and 9.1, for a true 48.1 and 45.2.
That prediction follows the fused model, and only linear pilots replace the free models' logits for such a class. This is the suspected cause, and was not tested.

## Invariants

| Check | Result |
| --- | --- |
| 100 quotes, searches, rankings, price curves and simulations on each of three markets. They were repeated after restarts: on one node in reverse order, and on the other as new tasks in random order | Every figure was identical. Two of the markets ran with earlier constants |
| The price under both estimates | Equal in all 576 requests |
| Baselines against scikit-learn | 0.07 / 0.25 points apart on average, and 0.8 / 1.6 at most |
| The three detection metrics against scikit-learn, on 1,500 random score vectors with and without ties | Within 0.0001 points |
| Purchases with both new metrics through the SDK: text labels, subgroups, label groups, tied rows, tied `current_scores`, class weights, targets, and absent classes | A logistic model scores as quoted. An MLP scores its quote or more. Each `realized_score` is the downloaded model's, within 0.1 |
| A logistic purchase with each new metric through the command line, HTTP and the console's forms | The same |

With 10 positive training rows, a baseline's partial AUROC was 41.4 against scikit-learn's 40.4. The exchange is nearer to the optimum, at 41.5: scikit-learn's default tolerance stops early.

## Fixed

For the two new metrics, a withheld subgroup's `row_count` included its negative rows. A quote then said "143 positive validation rows, 100 are required".

## The first run, for each metric

The manual has a later run.

| Metric | Fast: MAE | Bias | Coverage | Width | Simulated: MAE | Bias | Coverage | Width |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `accuracy` | 1.2 / **2.8** | -0.7 / -1.9 | 98% / 92% | 7.6 / 11.8 | **1.3** / **1.8** | -1.0 / -1.5 | 92% / 96% | 7.8 / 8.4 |
| `balanced_accuracy` | 2.1 / 3.8 | -1.4 / -2.8 | 88% / 94% | 9.9 / 14.1 | 1.9 / 2.5 | -0.6 / -2.1 | 90% / 96% | 10.3 / 10.6 |
| `auroc` | 0.9 / 1.1 | -0.4 / -0.8 | 90% / 100% | 4.3 / 7.1 | 0.8 / 1.4 | -0.5 / -1.3 | 85% / 100% | 3.9 / 5.9 |
| `sensitivity` | 2.5 / 3.9 | -1.3 / -3.2 | 94% / 100% | 11.6 / 19.7 | 2.4 / 3.7 | -1.4 / -3.5 | 90% / 96% | 12.0 / 16.6 |
| `partial_auroc` | 2.4 / 5.1 | -1.7 / -4.8 | 94% / 94% | 11.0 / 22.8 | 2.5 / 5.7 | -1.2 / -5.6 | **77%** / 85% | 8.6 / 18.4 |
| `average_precision` | 1.9 / 3.2 | -1.1 / -2.5 | 88% / 98% | 8.2 / 17.4 | 1.6 / 3.0 | -0.4 / -2.8 | **83%** / 96% | 6.8 / 13.5 |
