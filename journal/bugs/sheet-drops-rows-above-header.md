# A sheet's rows above its header were dropped

**Found by** an independent model tester of the clinic's commands.

**How it showed.** After `sort -u`, or `cat` of two lists, a header lay between the IDs. `erase --records` destroyed 2 of 5 records and exited with 0.

**Cause.** Every row above the best header counted as a title.

**Fix.** Such a row is refused if it has the pattern of an ID below. So is one that follows another header or has the header's width, if a cell looks like an ID: a digit and no space, or
the same of both as an ID below. A second header whose columns have another order is refused too. Refusing every title was rejected, because they are documented.

**Tests.** `test_sorted_or_concatenated_sheet_is_refused`, `test_title_above_the_header_of_a_sheet_is_skipped`.

**Cost.** A title such as `Q1_2026` above a single column must start with `# `. A row whose ID has a space, or no digit, unlike every ID below the header, still counts as a title.
