# Booleans in a column named `False` were inverted

**Found by** an independent model tester of the client's fixes, in one process.

**How it showed.** For the labels `False` and `True`, `current_scores={False: is_negative}` was read as predicted labels, which inverts it. With other labels, such a column marks the rows of its label.

**Cause.** The values were labels themselves, so the column's name was ignored.

**Fix.** Both readings are possible, so it is refused. Under the name `True` they agree.

**Test.** `test_booleans_under_the_label_false_are_ambiguous`.

**Cost.** A column of predictions that is named `False` must lose that name.
