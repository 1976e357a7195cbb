# One column of scores was refused with decimal commas or a title

**Found by** an independent model tester of the buyer's commands.

**How it showed.** A header above 3,000 values such as `0,25` gave "got 3000 rows in all", and a title gave "more rows than the 3000 of validation".

**Cause.** A single column shows no delimiter, so its commas were taken for one, and its first row for the header.

**Fix.** Commas are decimal if every row below a header of one cell is a number. The header of one column of numbers is the last text above them. The row count must still
match, so a missing first score is not taken for a header. A second model tester found that a first score of `.25` or `-inf` was, which refused the file, so those count as numbers too.

**Tests.** `test_single_column_may_have_a_title_and_decimal_commas` and the two tests after it.

**Cost.** None measured. A single column of class names still cannot have a title.
