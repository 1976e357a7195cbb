# A delivered estimator selected other columns than its task's

**Found by** an independent model tester of the clients.

**How it showed.** A `TypeError` for the integer columns 1 to 64, and silently 43 for 67 with `f0, f2, f4` beside excluded columns.

**Cause.** A task recorded its names only if they counted up by one, and integer labels only from 0.

**Fix.** `feature_name_pattern` can hold a compressed list of any names. It reuses that field, because a node of 0.4.0 cannot decode a
longer `TaskSpelling`. The model file has a new flag for other integers: with the old one, an SDK of 0.4.0 would read the columns from 0.

**Test.** `tests/client/test_task_columns.py`.

**Cost.** A new form of the pattern, and the optional array `has_integer_names`. A node of 0.4.0 refuses the list, so the SDK then omits it,
and a model that such a node builds has the default names. So has one whose list exceeds 6,000 characters; 8,192 randomly chosen numbered
columns fit.

**Open.** A frame with integer labels raises `TypeError` if the task had none (`test_estimator_takes_a_frame_with_integer_column_labels`). Giving every estimator the steps that
rename integer labels was tried. Arrays and pandas frames were right, but a Polars frame lost its names, so reordered columns gave probabilities that were silently 0.98 off. A step
that tells the two apart needs code of this package, which the pickle must not.
