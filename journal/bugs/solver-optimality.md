# The baseline missed scikit-learn's at moderate penalties

**Found by.** A check of every solver's optimality, after the [baseline's bug](baseline-at-extreme-penalties.md).

| Solver | Check | Result |
| --- | --- | --- |
| Logistic surrogate | Continued by SciPy, on nine markets of 2 to 100 classes and 32 to 768 features, at penalties of 1e-12 to 1e12 | At most 0.0013 nats a row remained. At penalties of 0.001 to 300, the gain moved by at most 0.2 points. At the extremes, by up to 1.6 |
| Sketch's surrogate | A tolerance 100 times smaller | At most 0.0002 nats a row |
| Stacks | The Newton decrement | Under 1 nat over all rows |
| Free logistic models | scikit-learn's score, in 96 fits | At most 0.4 points lower, except for the symptom below |

The MLPs have a fixed schedule and no optimum, so they were not checked.

**Symptom.** With `C=3.3` on 3,600 rows of 768 independent features, the fit scored 3.4 points below scikit-learn's. A baseline
has the same solver, so each gain would be that much too high.

**Cause.** scikit-learn's early stop still regularizes separable rows at a penalty of 8e-5 a row. Our solver followed its path only
below 5e-5.

**Fix.** It follows that path below 5e-4. Above that, 17 cases were within 0.4 points.

**Test.** `test_accuracy_matches_scikit_learn_at_a_moderate_penalty_on_separable_rows`, `tests/valuation/test_solver_optimality.py`.

**Cost.** A fit in that range takes 1.1 to 3 times as long: 0.92 s instead of 0.47 s for 4,000 rows of 512 features, in single runs.
