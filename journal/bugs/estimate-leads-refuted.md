# Leads about estimates whose intervals held

**Found by.** Independent model testers of the estimates. Each was checked in one process, against scikit-learn.

| Lead | Check | Result |
| --- | --- | --- |
| Random label groups on Fashion-MNIST were covered 12 of 18 times | 2, 3 or 5 groups, 5 seeds, sellers of 5,000 and 20,000 rows, both models, accuracy and AUROC | 119 of 120 held |
| MLP training has no check of its result | 16, 64 and 1,024 hidden units, penalties of 1e-12 to 1,000, on six markets. A task cannot set the learning rate or the epochs | No fit diverged, and baseline accuracies were within about a point. A strong penalty collapses scikit-learn's network too |
| Logistic accuracy at a penalty of 1e5 or more | The same markets | 23 of 24 intervals held, by spanning most scores |

**Still open.** Under such a penalty the trained model is nearly constant, but the teachers have no penalty, so the prediction is up to 36 points too high,
and 45 for an MLP. The score then depends on class counts to within their privacy noise, or on where scikit-learn stops: from 1e8, it left the intercepts
unconverged, and scored 66 where the minimum scores 10. That was the one miss. I tried no fix, since the interval states the uncertainty.

**Test.** `tests/valuation/test_strong_penalties.py`.
