# Markets on which the intervals miss

## Problem

Independent model testers found ordinary markets on which the 90% intervals of 0.4.0 mostly missed. The [corpus](corpus-widening.md) had none
like them, so a refit could not have helped. Each now has a [randomized layout](../calibration/corpus/README.md#miscalibrated-layouts), with held-out seeds and a held-out variant.
No constant changed here, and no sealed or held-out market was scored. [The next fit](overfitting-terms.md) read these layouts.

## Coverage of the shipped constants

These are fast quotes with simulated privacy noise, over six metrics. Pairs are logistic regression / MLP, coverage is in percent, and errors are in points. Real markets are
Fashion-MNIST with ResNet-18 and strong cameras. Errors are correlated within a market, so the markets are the samples. The last column is the lowest market's logistic coverage.

| Layout | Markets | Coverage | Bias | Width | Metrics under 85% | Lowest | Shows the miss? |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `small_clinics` | 7 | **83** / 86 | -4.3 / -3.7 | 12 / 12 | Balanced accuracy 59 / 63, AUROC 78 / 78, logistic accuracy 78 | 38 | Yes |
| The same, real | 3 | 98 / 100 | +0.6 / -0.4 | 20 / 17 | | 98 | No |
| `confounded_cameras` | 6 | 91 / 97 | +1.4 / -0.7 | 9 / 24 | Logistic AUROC 75 | 81 | Partly |
| The same, real | 3 | **83** / 95 | +2.8 / +3.6 | 11 / 17 | Logistic accuracy 72, balanced accuracy 72 and AUROC 78 | 72 | Yes |
| `distinct_sites` | 7 | 92 / 97 | -2.3 / -4.0 | 12 / 22 | | 61 | The bias, and one market |
| `strong_penalty` | 5 | 93 / 93 | +0.2 / +2.3 | 5 / 10 | MLP sensitivity 80 | 69 | One market, which is too high where the report was too low |
| The same, real | 2 | 97 / 100 | -0.3 / -0.7 | 7 / 14 | Logistic average precision 83 | 94 | No |
| `nonlinear_mixes` | 6 | 97 / 95 | -0.4 / -3.5 | 7 / 15 | | 92 | The bias. Screening estimates of MLPs hold 83% |
| `few_rows_per_feature` | 4 | 96 / 95 | -0.6 / -0.9 | 22 / 18 | | 92 | No |
| `small_classes` | 4 | 97 / 97 | +1.0 / -3.2 | 18 / 24 | | 94 | No |
| `large_schema` | 4 | 100 / 99 | 0.0 / +0.1 | 10 / 20 | | 100 | None was reported |

The layouts' ranges were chosen after looking at errors on these seeds. Simulated quotes were not measured on them.
A layout that holds today cannot prove a repair, so `tests/calibration/test_miscalibrated_markets.py` and `tests/valuation/estimation/test_small_clinics.py` also fix single cases.
In each, a true gain lies about 0.4 to 2 half-widths outside the interval, also with `OPENBLAS_CORETYPE=Sandybridge`. The one for nonlinear features uses the generator of `phases`, so that
market of `benchmarks.unseen_markets` is no longer unseen by a change that is aimed at this test.

Smaller feature scales, extreme rows, wrong positives, large erasures and single-label appends already had layouts or histories, and got no held-out variant.

## Commands and cost

```sh
python -m calibration.corpus.embed fashion /usr/share/datasets/fashion-mnist --cameras strong --encoders resnet18 --corpus CORPUS
python -m calibration.corpus train CORPUS NAMES...   # Only for markets without committed scores
python -m calibration.coverage CORPUS CACHE
```

These are processor times on a busy AMD EPYC, where four cores ran the trainings and the valuations in about half an hour, beside tests.

| Step | Core-minutes |
| --- | --- |
| Embedding 140,000 views | 11 |
| True scores of the 51 markets above, which are committed | 46; 32 to 92 seconds a market, by layout |
| Their evidence and estimates, which every changed estimator repeats | 18 |
| Not run: six listed markets of `mednist`, ResNet-50 and ViT | About 15, and an estimated 80 for their embeddings |
| Not run: the 84 held-out markets | An estimated 120 to 180 |

A refit also needs the evidence of the 547 earlier markets, which was not rebuilt or timed here. It skips a task without true scores silently, so run `train` for those six markets first.

## What went wrong

- **The first `small_clinics` held 96 to 100% of the time.** It had the reported sizes, and the corpus's usual sellers: shifted, with missing classes and duplicates. Rarer classes and a small reference set
  changed little. The miss appeared once the sites were similar and the sellers complete, which were changed together. Probably those defects lower the true gain about as much as sketch noise lowers the estimate.
  The earlier corpus has almost no clean seller, so the fit may have learned that cancellation.
- **Stronger offsets between sites mostly widened the intervals**, to 20 to 36 points: the estimator sees them. Blending features, which tilts the span of a site's rows, gave the reported negative bias.
- `few_rows_per_feature` first had weak signals. Single cases missed only with a signal in the first dozen components, wrong labels and a penalty of 0.1. The layout has the last two, and still holds. Concentrate its signal next.
- A schema of 132 classes with 80,000 rows was quoted 32.4 for a true 32.25, so the sampled surrogate showed no miss.
- **The delivered score's interval did not miss reproducibly.** Fixed models held 85 to 100% in 64 settings, and purchases with rare classes 95 to 98% in three. On seeds 51 to 57 of 30,000 Fashion-MNIST rows,
  `benchmarks.delivery.intervals` held 91% of 183. AUROC and balanced accuracy, reported at 84%, held 100% and 92%, but accuracy 82% of 33 and sensitivity 80% of 25. That looks like sampling error. Quotes with a target remain unmeasured.

## A lead for the refit

On three clinics of the tutorial's sizes, the fused model's measured gain in balanced accuracy was 30 to 33, the true gain 29 to 30, and the estimate 10 to 15. Accuracy and AUROC agreed likewise.
Those clinics list no stored counts, so `include_unsketched_classes` does nothing for them, whatever the metric. Moving every such estimate to the fused gain was not tried: that model also has the reference set and tuned
class priors, and the score model already corrects for small classes. Its distance from the estimate should be an input of both fitted models instead.
