# A data row became the header

**Found by.** An independent model tester of the clients.

**Symptom.** With a cell `Y` in an early row, another column became the label, features were permuted (AUROC 39 for
83), or an error printed a patient ID. A text field permuted the features of a structured NPY file, and an unnamed
last column shifted all others.

**Cause.** `y` is a label name, and any row with a label name could be the header. The NPY reader sorted its fields
before it removed the text ones. One extra field always meant R's row names.

**Fix.** The search for the header ends at the first numeric row. Such a row is a header only if its numbers are a
series of column numbers and its label name does not recur below. Row names must be distinct and leave no fraction
in a label or ID column. The NPY reader filters first.

**Test.** `tests/datasets/test_exact_rows.py`: `test_data_row_never_becomes_the_header`,
`test_unusual_labels_and_ids_are_read_back_in_any_column_order`, `test_unnamed_last_column_shifts_no_column`.

**Cost.** A header of unordered numbers with gaps is refused, and so is a row of numbers above the header unless it
starts with `#`.
