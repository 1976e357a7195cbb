# The accuracy of method 6

These figures describe release 0.3.0, whose intervals [one fitted model](error-model.md) replaced. Its corrections of the predicted gain remain.
Errors are in points and coverage in percent. `a/b` is logistic regression/MLP, and MAE is the mean absolute error.

## Synthetic markets

An arrow goes from release 0.2.0 (`577d1f9`, method 5) to `0e7e77b` (method 6). Each ran once on 20 synthetic markets, with its own privacy noise:
2,400 quotes after the pilots ended, and no failed request. No constant or correction was fitted on these seeds, but all families except `imaging` were used in fitting.

A market has 32 to 256 features, 2 to 24 classes, four sellers of 20,000 to 96,000 rows and one of 1,200 to 6,200. Its three buyers have 250 to 10,000
training rows, and ask for one, two and four sellers. For each family, and again with `lean301`:

```sh
python -m benchmarks.accuracy collect CORPUS dermatology-lean300 --workers 2   # CORPUS may be empty
python -m benchmarks.accuracy report CORPUS dermatology-lean300
```

For 0.2.0, the same requests went to a cluster of that release. Sold is the percentage of quotes with a price, and Prices the change of their sum, both from the
files in `CORPUS/runs`. All sellers are honest.

| Metric | MAE | Coverage | Width | Sold | Prices |
|---|---|---|---|---|---|
| Accuracy | 0.6/1.5 → 0.6/1.5 | 93/98 → 96/98 | 3.4/7.9 → 3.7/8.2 | 32/53 → 32/53 | 0%/-1% |
| Balanced | 0.8/1.8 → 0.8/1.8 | 96/97 → 96/98 | 5.0/10.7 → 5.5/11.1 | 41/63 → 41/64 | +3%/0% |
| AUROC | 0.4/1.0 → 0.4/1.0 | 94/97 → 98/97 | 2.5/6.9 → 2.9/7.1 | 46/53 → 47/54 | -1%/0% |
| Sensitivity | 1.0/1.9 → 1.0/1.9 | 94/93 → 96/92 | 5.0/11.9 → 5.2/12.0 | 31/49 → 30/49 | -2%/0% |
| All | 0.7/1.5 → 0.7/1.5 | 94/96 → 96/96 | 4.0/9.4 → 4.3/9.6 | 38/55 → 37/55 | +1%/0% |

The errors and the sum of the prices are unchanged, and the intervals are about 8% wider for logistic regression and 2% for MLPs. Each coverage below is of 30 quotes, whose errors are correlated.
**Three of the 80 are under 85%**, all for MLP sensitivity; with 0.2.0, four were. The last three columns pool the metrics.

| Family | Coverage: accuracy | Balanced | AUROC | Sensitivity | MAE | Width | Prices |
|---|---|---|---|---|---|---|---|
| `boundary` | 93/93 → 93/93 | 93/93 → 97/93 | 83/93 → 93/93 | 93/97 → 97/97 | 0.9/2.1 → 0.9/2.0 | 4.4/9.4 → 4.5/9.4 | -6%/+3% |
| `dermatology` | 93/100 → 93/100 | 93/97 → 93/97 | 97/93 → 100/97 | 97/100 → 97/100 | 0.8/1.5 → 0.8/1.4 | 3.8/9.1 → 4.0/9.3 | +12%/-4% |
| `factors` | 97/97 → 100/100 | 100/97 → 100/100 | 97/100 → 100/100 | 97/87 → 100/**83** | 0.7/1.9 → 0.7/1.9 | 4.6/9.5 → 4.9/10.5 | +6%/-1% |
| `histogram` | 90/100 → 90/100 | 93/100 → 93/100 | 100/93 → 100/97 | 90/100 → 97/100 | 0.9/1.5 → 0.8/1.5 | 4.1/9.2 → 4.4/9.3 | +3%/+3% |
| `imaging` | 83/100 → 100/100 | 87/100 → 87/100 | 90/100 → 100/100 | 87/93 → 93/93 | 0.9/1.6 → 0.9/1.6 | 3.7/9.0 → 4.5/9.3 | -8%/-1% |
| `manifolds` | 93/100 → 100/100 | 97/100 → 100/100 | 100/100 → 100/100 | 90/100 → 93/100 | 0.7/1.7 → 0.6/1.7 | 3.3/9.3 → 3.7/9.3 | -6%/+4% |
| `modes` | 100/93 → 100/93 | 100/93 → 100/93 | 97/93 → 97/90 | 97/83 → 93/**80** | 0.4/1.2 → 0.3/1.2 | 3.3/7.5 → 3.7/7.7 | +8%/+3% |
| `parts` | 93/100 → 93/100 | 97/100 → 97/100 | 93/100 → 93/100 | 100/100 → 100/97 | 0.6/0.8 → 0.5/0.8 | 3.0/4.7 → 3.1/4.9 | -3%/-3% |
| `spherical` | 97/97 → 97/97 | 100/97 → 100/97 | 93/93 → 97/93 | 97/70 → 100/**70** | 0.7/1.2 → 0.7/1.3 | 5.6/6.7 → 6.1/7.3 | -1%/0% |
| `teacher` | 90/100 → 90/100 | 97/97 → 97/100 | 90/100 → 97/100 | 97/100 → 93/100 | 0.5/1.8 → 0.5/1.8 | 4.1/19.1 → 4.2/19.1 | -12%/-1% |

### Before pilots end

These figures are from one process with simulated privacy noise, over all four metrics, on 75 markets of five families and Fashion-MNIST. Their script is not in the
repository. The MLP row without pilots is from `0e7e77b`, whose correction for small noisy tables [was reverted](bugs/clean-seller-loses-nonlinear-gain.md).
Before that correction, the MAE was 3.8 and the coverage 94. The others are from `8717cce`; since then,
an append raises a logistic gain a third as much.

| Quotes | MAE | Coverage | Width |
|---|---|---|---|
| Logistic, without pilots | 1.3 | 93 | 6.4 |
| MLP, without pilots | 3.9 | 94 | 19.3 |
| After an append | 1.2/2.0 | 94/95 | 6.2/10.7 |

MLP quotes without pilots on `spherical` have only **73%** coverage.

## Method 6

Apart from the figures for weighted MLPs, this section predates the corrections for [what the evidence lacks](../docs/internals/estimator.md#the-method) (step 7), for merged labels in an
append and for specificities above 0.97. These mainly change MLP quotes for small sellers or under 32 hidden units, and quotes before pilots end.

All requests on two held-out markets, from clusters at `b21cf30`, once each:

```sh
python -m benchmarks.accuracy collect CORPUS plankton-vit-binary imaging-plain
python -m benchmarks.accuracy report CORPUS plankton-vit-binary imaging-plain --by-market
```

| Metric | `plankton-vit-binary`: MAE | Coverage | Width | `imaging-plain`: MAE | Coverage | Width |
|---|---|---|---|---|---|---|
| Accuracy | 0.8/2.1 | 99/95 | 6.1/9.8 | 1.3/3.1 | 91/91 | 6.5/14.1 |
| Balanced | 0.7/1.7 | 100/97 | 7.2/10.5 | 1.1/2.2 | 97/91 | 6.5/11.1 |
| AUROC | 0.8/2.7 | 100/96 | 6.2/12.6 | 0.5/1.5 | 98/96 | 3.9/6.9 |
| Sensitivity | 1.7/3.6 | 93/96 | 11.7/20.0 | 1.9/4.6 | 93/85 | 9.0/19.7 |

The figures below compare both methods on the same evidence, in one process with simulated privacy noise
(`calibration/simulate.py`). Their script is not in the repository. An arrow goes from method 5 to method 6.

On the four held-out markets of `plankton-vit` and `imaging`, and for logistic tasks on 16 new synthetic ones (`lean110` and `lean111`
of each family but `spherical`), with 536/216 quotes a metric:

| Metric | Coverage | MAE, both methods | Half-width |
|---|---|---|---|
| Accuracy | 95/94 → 95/94 | 1.0/2.5 | 2.3/6.0 → 2.4/6.0 |
| Balanced | 95/94 → 95/94 | 1.0/1.9 | 2.7/5.5 → 2.8/5.6 |
| AUROC | 96/91 → 98/91 | 0.7/2.2 | 2.2/5.0 → 2.6/5.2 |
| Sensitivity | 94/90 → 95/90 | 1.5/4.2 | 4.0/10.4 → 4.2/10.5 |

No source is under 85%, but **5 of the 96 figures by market are**, under both methods. The lowest is 73%, for MLP sensitivity on
`imaging-plain`. Of 240 single-seller quotes on the four markets, 4 changed their price. The sum of the prices is equal for accuracy, and 0.5% lower for AUROC.

### Unusual sellers

The markets are cut from Gaussians and from embeddings of Fashion-MNIST, GTSRB and plankton, with other seeds than those that the
[corrections](../docs/internals/estimator.md#the-method) were fitted on. Most tasks are logistic.

| Sellers | Quotes a metric | Coverage: accuracy | Balanced | AUROC | Sensitivity |
|---|---|---|---|---|---|
| Classes from different cameras, and controls | 115 | 74 → 92 | 77 → 95 | 75 → 94 | 83 → 88 |
| 0 to 3,000 positives beside 20,000 negatives | 95 | 73 → 88 | 92 → 97 | 48 → 91 | 75 → 97 |
| 0 to 1,000 rows of one class of eight | 51 | 94 → 94 | 84 → 88 | 96 → 92 | 63 → 92 |
| Rare positives, half or more of them wrong | 39 | 74 → **82** | 74 → **79** | 49 → 87 | 56 → 90 |
| Random label groups | 39 | 87 → 95 | 97 → 100 | 100 → 100 | 100 → 100 |

| The same rows | Metric | MAE | Half-width |
|---|---|---|---|
| Different cameras | Accuracy | 2.0 → 1.8 | 2.8 → 4.0 |
| Rare positives | AUROC | 2.5 → 2.1 | 1.8 → 3.9 |
| One rare class of eight | Sensitivity | 5.6 → 4.0 | 4.9 → 9.5 |
| Wrong positives | AUROC | 4.2 → 3.1 | 2.6 → 9.6 |
| Label groups | Accuracy | 1.6 → 0.8 | 2.4 → 1.7 |

The MLP tasks alone are few, and less well covered: 12 of 15 for accuracy with different cameras, and 6 of 9 with one rare class of eight.
Of 196 in-process quotes for an MLP with `class_weight="balanced"` and one or more rare classes, 189 held for accuracy and 177 for
balanced accuracy. Small `spherical` and `histogram` sellers were up to 27 points too low.

On seven markets of 2,048 features, to which the wider interval was fitted, the coverage of logistic sensitivity on `cifar100` went from 82 to 89,
and that of logistic AUROC on `plankton` from 86 to 97. Both metrics' intervals are 25 to 40% wider there, and the errors are unchanged.
