# The delivered score's interval seemed to hold too rarely

**Found by** the developers' measurements. **Not confirmed.**

**How it showed.** The 90% interval held 84% of the time for AUROC and balanced accuracy, in about 40 purchases each, and 14 of 20 times for partial AUROC. That of quotes with a target had not been measured.

**Measurement.** These are 39 markets of `benchmarks.delivery.intervals`, without training jobs, on 128 principal components of the ResNet-18 features of Fashion-MNIST and of the 30 largest plankton classes. Each task bought all three sellers, and a random point of its price curve as a target.
The two purchases share their rows, so each count is of separate divisions into validation and test rows, and each share is uncertain by about 3 points. A third of the tasks are MLPs.

| Metric | All three sellers | A target |
| --- | --- | --- |
| `accuracy` | 95% of 116 | 94% of 116 |
| `balanced_accuracy` | 92% of 116 | 91% of 116 |
| `auroc` | 95% of 116 | 92% of 116 |
| `partial_auroc` | 98% of 98 | 96% of 98 |
| `average_precision` | 96% of 107 | 99% of 107 |
| `sensitivity` | 90% of 92 | 90% of 91 |

**Cause.** The earlier figures were uncertain by about 7 points, and are the lowest of six. No interval was changed. The measurement precedes the [smaller allowance](allowance-hides-gain-of-many-classes.md) for distillation.

**Test.** None is new. `tests/valuation/pricing/test_delivered_interval.py` has the seeded cases.

**Cost.** None.
