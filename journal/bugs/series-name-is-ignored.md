# `frame["benign"]` was read as the scores of the positive label

**Found by** an independent model tester of the clients.

**How it showed.** A signed 38.5 for a true 76.9.

**Cause.** A series has no `columns`, so its name was dropped.

**Fix.** Its `name` is treated like a column's.

**Test.** `test_series_named_by_the_negative_label_is_not_inverted`.

**Cost.** None.
