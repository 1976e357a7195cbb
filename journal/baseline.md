# The baseline

The tag `baseline` is commit `562b8f1d71934962dfa51accec48a6f5e1ba4fb7`: the first version in which
a market cut from real embeddings went from enrollment to a settled payment and a delivered model.
Later accuracy and speed figures are compared with it.

Its estimator (version 1) had no calibration. Logistic regression used the Gaussian surrogate. The
MLP used the density-weighted mixture of solo pilots plus a power law on one pilot's checkpoints.

First figures, through the public API:

| Measurement | Result |
| --- | --- |
| Fashion-MNIST embeddings, 24 sellers, 72 mixes a model, accuracy, logistic | MAE 0.79, bias -0.40, rank 0.98, coverage 86% |
| The same, MLP | MAE 2.24, bias -0.73, rank 0.83, coverage 35% |
| Dermatology family, 4 sellers of 20,000 to 30,000 rows, MLP | MAE 7.9, all of it bias |
| 400 seller processes of 20,000 rows, 60 buyers, 3 replicas, 30 s on a saturated machine | 6,000 distinct quotes an hour offered and served; p50 0.39 s, p99 2.9 s; sellers idle at 22 MiB PSS |

Predicted and true accuracy gains for one Fashion buyer:

| Sellers | Logistic | MLP |
| --- | --- | --- |
| s0000 | -9.0, true -9.5 | -6.0, true -9.6 |
| s0016 | 9.5, true 10.0 | 6.7, true 7.6 |
| s0009 and s0010 | 7.8, true 7.2 | 4.0, true 3.1 |
