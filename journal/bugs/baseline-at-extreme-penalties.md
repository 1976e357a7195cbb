# The baseline was wrong at extreme penalties

**Found by.** An independent model tester of the estimates.

**Symptom.** With `C=100` on 1,000 rows of 768 features, the baseline was 61.9 for 70.4, and a gain of 1.9 was
quoted as 11.6. At `l2_penalty=1e12`, the baseline's AUROC was 50 for 92.

**Cause.** On separable rows, any model with a large margin meets a gradient tolerance, so the solver's path selects
the model. Ours whitened the features, and its path ended at large weights on directions of small variance. Under a
strong penalty, the weights vanished beside the float32 biases, in the surrogate too.

**Fix.** If the rows are nearly separable and the penalty is below the tolerance, or if the whitened fit does not
converge, L-BFGS runs again in scikit-learn's coordinates. If neither converges, the task is refused. A penalty so
strong that it only scales the weights is capped. A first attempt continued to the exact minimum in float64. It took
up to 33 s instead of 0.2 s, and was 1 to 3 points from scikit-learn, which stops early: 70.1 against 73.1 on 300
rows, where the old code had 60.0. Stopping on the path of exact minima was still up to 3.4 points off. The final
code was within 0.2 points in 18 cases of real embeddings, and within 0.8 in 9 cases just above its threshold. The
surrogate's own solver has no new check of optimality.

An independent model tester of this fix found that sparse features got tasks refused, because a fit with the
reference set did not converge. Only the baseline now has to.

**Test.** `tests/valuation/test_penalty_range.py`.

**Cost.** One more pass over the rows for each fit. A fit with a weak penalty takes about twice as long: 0.22 s
instead of 0.12 s of processor time for 1,000 rows of 768 features, in single runs.
