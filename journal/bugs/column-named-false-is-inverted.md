# `frame[False]` was read as the scores of the positive label

**Found by** an independent model tester of the clients' fixes.

**How it showed.** A model of boolean targets has the columns `False` and `True`. For a task with the labels 0 and 1, or with a `positive_label`, the first column alone was scored as the
positive label's, which inverted the buyer's `current_score`.

**Cause.** `False` was no label of the task, so the name was ignored.

**Fix.** A single column named `False` is refused unless that is a label.

**Test.** `test_column_named_false_is_not_read_as_the_positive_label`.

**Cost.** None.
