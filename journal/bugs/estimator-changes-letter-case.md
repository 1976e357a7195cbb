# The delivered estimator used the schema's spelling

**Found by.** A model, while fixing the estimator's conversion of labels.

**Symptom.** Rows labelled `Benign` gave an estimator that predicted `benign`.

**Cause.** Uploads ignore case and padding, and the model file took its names from the schema or `label_groups`.

**Fix.** Delivery names each output by its most frequent uploaded spelling, also in a model of an earlier payment.
Integer labels stay canonical, because the text `3.0` or `03` of a CSV file is usually read as a number.

**Test.** `test_estimator_predicts_the_spelling_of_the_uploaded_labels` in `tests/system/test_client_contracts.py`.

**Cost.** A delivery reads its task once more; the time was not measured. Models that were already delivered keep
their names.
