# One training set had two lineages

**Found by** an independent model tester of quotes.

**Symptom.** A buyer paid 79,000 cents twice for byte-identical models: first on a task with `builds_on`, then on the
same rows without it. Spelling a label group `Malignant` instead of `malignant` did the same.

**Cause.** A task had one lineage ID. `builds_on` replaced the hash of its rows, and that hash included the groups' names.

**Fix.** `LineageRegistry` stores each buyer's training sets, and groups of joined lineage IDs. Quotes, holds and
settlements read every lineage of a group. A training set is identified by the partition of the classes, not by the
names. Names set the order of a model's outputs, so an owned model is permuted before it is scored. A buyer's tasks of
earlier releases are registered at its first request.

I rejected moving the payments of one lineage into the other: signed quotes name the old ID, and stay payable. Using
the parent's ID for the child's rows is not enough either, because both may already have purchases.

**Tests.** `tests/exchange/market/test_lineages.py`.

**Cost.** Two new kinds of record. Each quote makes one more concurrent read, and a further round for joined lineages.
Each payment makes two more reads, and each new task one more write. A buyer's first request after the upgrade needs
the primary. None of this was timed.

## Groups that only rename the classes

An independent model tester of purchases paid 100,000 cents for a task without `label_groups`, and 99,000 for the same rows with one group for each class.
Such a partition now equals none, and an owned model's outputs are permuted between the two (`test_groups_of_one_class_each_do_not_split_a_lineage`).

## An upload before the restore of a buyer store

An independent model tester of the operator's tools uploaded a rounded draft to an emptied buyer store, and then the sold rows under another task name. Those rows
got an alias to the draft's lineage. The restore kept that alias and joined nothing, so the seller was sold again. It now joins both lineages
(`test_sold_rows_that_were_uploaded_before_the_restore_regain_their_lineage`).
