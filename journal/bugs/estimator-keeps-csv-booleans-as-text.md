# The CSV labels TRUE and FALSE came back as text

**Found by** an independent model tester of the clients.

**How it showed.** No prediction equalled the labels that pandas reads.

**Cause.** Only `True` and `False` were converted.

**Fix.** Any letter case is, unless the upload had string labels.

**Test.** `test_estimator_returns_the_booleans_of_a_csv_file`. Two cases of `test_estimator_reproduces_the_network` expected the text, and
now expect booleans.

**Cost.** A program that compared these predictions with text must compare with booleans.
