# The delivered estimator changed labels

**Found by.** An independent model tester, from public reports of such bugs in other projects.

**Symptom.** The label `2_3` became 23, and booleans became strings, so no prediction matched.

**Cause.** `int` accepts underscores and other scripts' digits. Labels travel as text, and only integers were
converted back.

**Fix.** A name becomes an integer only if it is that integer's own spelling. The pair `True` and `False` becomes
booleans. A first version ignored letter case, and an independent model tester found that it converted the strings
`true` and `false`. That still converted the strings `True` and `01`, and left integers of 19 digits as strings.

An upload now states whether its sources store strings. It does so in a query parameter, because a field of the body
would change task IDs, and an older exchange would refuse it. The task and its model files keep the flag. Integers of up
to 64 bits are converted back.

**Test.** `test_estimator_reproduces_the_network` in `tests/models/test_export.py`,
`test_estimator_predicts_the_spelling_of_the_uploaded_labels` and
`test_label_type_follows_the_latest_upload_and_changes_no_id` in `tests/system/test_client_contracts.py`.

**Cost.** Uploads that differ only in the type of their labels are one task, and the latest decides the type of later
deliveries. CSV files, tasks of earlier releases, and groups that no row names have no type, so it is still inferred.

## Fractional labels

A model that read the code found that labels such as 0.5, as in a dementia rating, were predicted as strings, so none matched.
Untyped names now become floats if each is its float's own spelling. scikit-learn's metrics refuse such labels, so the estimator
has its own `score`. The test is `test_estimator_predicts_fractional_labels_as_floats_unless_they_are_text`.

A buyer who reads such labels from a CSV file as strings now gets floats, as pandas would read them. The floats have 64 bits,
so they differ from a 32-bit label such as 0.1.
