# A delivered estimator refused its task's frame with float column labels

**Found by** an independent model tester of the clients.

**How it showed.** `predict` raised `TypeError` for the labels 0.0, 1.0 and so on, also with `feature_names=frame.columns`.

**Cause.** scikit-learn selects only text labels, and the estimator converted only integers.

**Fix.** A task records whole float labels as a list of integers, which select the same columns. `feature_names` takes any floats.

**Tests.** `test_estimator_selects_the_columns_of_its_task` and `test_estimator_takes_fractional_column_labels_as_feature_names`.

**Cost.** None.

**Open.** Fractional labels need `feature_names`, like [integers that the task lacked](estimator-selects-other-columns.md). The model file cannot say that its names are floats.
