# Confident rows tied in ranking metrics

**Found by** an independent model tester of purchases.

**How it showed.** With `LogisticRegression(C=1e4)`, `baseline_score` was several points below scikit-learn's AUROC, and up to 25 below its sensitivity.

**Cause.** Scores were computed from the training softmax, which is float32 and raises each shifted logit to -35. All rows below that bound tied. AUROC also ranked probabilities, which tie at 1.
The free alternative, the delivered model, subgroups, simulations and outcome audits had the same mistake.

**Fix.** They use a float64 softmax whose bound is -680, and AUROC ranks log odds. The fast estimator's own classifiers keep their bounded log probabilities, to which it is calibrated.

**Test.** `tests/valuation/test_confident_rows.py` compares all four ranking metrics with scikit-learn, for penalties from 1e-6 to 1e12.

**Cost.** In one timing on a busy machine, 168 named quotes with 1,500 validation rows took 1.3 to 1.4 times the CPU time for three ranking metrics, and 0.8 times for sensitivity.
A prepared task's baseline probabilities take twice the memory. A constant MLP's AUROC is still rounding noise.

**A failed attempt at the constant MLP.** With a penalty of 1,000 on three tables of 300 rows, our baselines were 50 to 51 for scikit-learn's 66 to 68. Float64
logits gave 50 to 52, so ties are not the cause. The weights are about 1e-6 in both, and the ranks come from Adam's last steps. scikit-learn starts a new optimizer
for the last quarter, and our training does not. With that restart we got 57 to 60, while scikit-learn's own seeds range from 53 to 73. That would change every MLP
baseline and still miss, so I left it. [Ties were a cause after all](constant-mlp-ranks-tie.md).
