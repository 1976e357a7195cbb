# `current_scores` was matched to the wrong classes

**Found by** an independent model tester of the clients.

**How it showed.** A signed `current_score` of 4.8 for a true 59.7 with a class list that is not alphabetical, and an AUROC of 14.2 for 85.8
with label groups. An estimator's class indices and a frame's default columns were read as the schema's numbered classes.

**Cause.** The encoder never got the class list that the reader had applied, and took the first list of labels with the right length.

**Fix.** `datasets/score_labels.py` lists every reading that the class list, `classes_`, the names, the groups and the training labels
allow, and refuses unless they agree. Preferring the class list for unnamed columns was rejected: a model that was fitted on the decoded
names would then be misread.

**Test.** `tests/client/test_score_readings.py`, which crosses schemas, class lists, missing classes, label groups and twelve forms of
scores.

**Cost.** Ambiguous input that happened to be read correctly is now refused; the changelog lists it. Not timed.
