# Honoring or refusing every input

Release 0.3.0 read the parts of an input that it knew, and ignored the rest. An estimator without a scaler got a
baseline of 62.5 for a true 43.5. Copied validation rows turned a gain of +5 into -4. A Parquet file's class list was
dropped, so its records were stored under other classes. Each fix below makes refusal the default for what is not known.

## Estimators

A list of refused parameters misses the next one. So `SUPPORTED_PARAMETERS` lists accepted values, and an unlisted
parameter must have its default. A test fits scikit-learn with each parameter that is listed as irrelevant, and
requires the same model.

Valuing an unscaled estimator as given was rejected. Pilots, the surrogate and the calibration all assume
standardized features, so it would be a third model kind with no measured coverage.

The exchange trains MLPs with its own schedule. Accepting only that schedule would refuse `MLPClassifier()` itself, so
scikit-learn's defaults stand for it, and so does a later stop. This is the one approximation that remains.

## Repeated validation rows

Rows of a few discrete features repeat by chance, so a fixed limit fails. The check groups equal and nearly equal rows
without regard to the split. It then bounds the probability that a random split would put as many groups on both
sides, and refuses below 1e-6. That holds for any grouping, so the distance can be generous enough for a copy that went through
float16 or two decimal places. It refuses 15 copies among 500 training and 3,000 validation rows.

That test cannot see oversampling before a random split, which is a random split of duplicates. A second test
covers it: with continuous features, about 1% of the distinct validation rows may be exact copies. A first version with a
hard 1% refused 4 of 300 honest splits of ten distributions, all from the one in which 1% of the rows have a twin. Three
standard deviations of slack removed those. Discrete features got [their own test](bugs/discrete-copies-pass-as-validation.md) later.

| Rows in both sets | Features | CPU time |
| --- | --- | --- |
| 3,500 | 64 | 0.02 s |
| 40,000 | 768 | 0.5 s |
| 400,000 | 64 | 2.6 s, or 5.4 s with a third of the rows in one tight cluster |

Only a new task is checked. A stored one is prepared again for audits and deliveries, and must not start to fail.

## Placeholder rows

An extraction that ended early left 30% of a validation set all zero, and the baseline was 24.9 instead of 35.6. Dropping such rows silently would score another
table than the buyer's, so they are refused, in both tables of a task and in a reference set.

A test for zeros alone would miss -1, the embedding of a blank image, and zeros that went through a scaler. A limit on any row's count would refuse an
oversampled class and discrete features. So a repeated row is compared with the eighth most frequent of its class, and any candidate must differ in
eight features from 98% of the other rows. Placeholders that differ by rounding noise are not found here; in a validation set they still give `repeated_rows`.

## Columns

Refusing every column that looks numeric would refuse ordinary files with a cost or a size in millimeters. The
schema's width settles the question: if the table has all its features, such a column is metadata. Only
`publish-schema` and `market partition` have no schema, and there it is refused.

The reader does not know its caller. Its errors name SDK parameters in backticks, and the command line and the console
replace each with their own option.

Of 68 variants of a record file, as users save them, 42 gave the expected table, and 16 were refused with a cause. The other ten changed
only a label's text, which the reader passes on as typed. No number was misread.

Of 356 later variants of seven files (a label sheet, an export, a buyer's table and four kinds of ID list), none of an ordinary form was silently misread.
`10420.0` stays another ID than `10420`, which `add` and `erase` report as a similar spelling. A list of IDs without a header was refused for lacking
a label column, and now names the expected header.

## The delivered estimator

| Plain object | Array | Frame in another order |
| --- | --- | --- |
| A classifier without `feature_names_in_` | Right | Wrong, with a warning |
| A classifier with it | Right, with a warning on each call | Refused |
| A `ColumnTransformer` before the classifier (chosen) | Right | Right |

skl2onnx 1.21 converted the pipeline for both model kinds with two and three classes, and ONNX Runtime gave the same 200
predictions for each. The cost is that names must match exactly, so a task records how its upload numbered the columns.
A frame with integer column labels, and an Arrow table, now raise an error in scikit-learn.
