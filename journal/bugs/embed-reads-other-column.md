# `embed` read another column than its option named

**Found by** an independent model tester of the SDK.

**How it showed.** `--group-column label` gave the labels, and a path of over 256 characters refused the sheet.

**Cause.** Option values were looked up as names of roles, and every column had a label's limit.

**Fix.** `Sheet` takes the options' columns separately, and paths have no limit of their own.

**Test.** `test_group_column_may_be_named_label` and `test_path_may_be_longer_than_a_label`.

**Cost.** None.
