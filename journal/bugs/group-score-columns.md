# A label group's columns were counted twice, or not at all

**Found by** an independent model tester of the clients.

**How it showed.** 69.5 for a true 71.1 with a total beside the classes, and 50.0 with only the malignant classes' columns.

**Cause.** The exchange added all columns of a group, and the SDK accepted any set of labels.

**Fix.** A group's column that is at least the sum of its classes in every row is their total. The SDK and the console refuse probabilities
that omit a validation label and do not sum to 1. Over plain HTTP, a label without a column still has the documented probability 0.

**Test.** `test_columns_of_a_label_group_are_counted_once`.

**Rounded scores.** Another model tester got 68.2 for a true 80.3 with 24 classes and two decimal places: the fixed tolerance of 0.03 was too small for a large group.
It now grows with the group's columns and their rounding step (`test_rounded_total_of_many_classes_is_counted_once`).

**Cost.** Ambiguous input that happened to be read correctly is now refused; the changelog lists it. Not timed.
