# Sheets and score files with spaces between their cells were refused

**Found by** an independent model tester of the clients.

**How it showed.** The reference lists that delimiter for every CSV file, but the error named a missing column or an unknown label.

**Cause.** Both readers omitted the space, because names and labels can contain one.

**Fix.** A sheet is split at spaces if no other delimiter gives a header, and two of its columns are then known. A score file is if its last rows have no other delimiter and are no labels of the task.

**Tests.** The forms with spaces of `test_form_gives_the_clean_rows`, and `test_space_separates_scores_unless_it_is_part_of_a_cell`.

**Cost.** None.
