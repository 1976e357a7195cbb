# CSV rows vanished without an error

**Found by.** An independent model tester of the clients, and one who worked from public bug reports.

**Symptom.** 2,400 of 3,000 rows were lost after an unclosed quote in the last column. Malformed rows were skipped
if their ID started with `#`.

**Cause.** Arrow ends a quoted cell at the next quote or at the end of the file, without an error. Every malformed
row with a leading `#` counted as a comment.

**Fix.** A cell is refused if it has a line end and the delimiters and numbers of a whole row. A line is no comment if
it has half of a row's numbers, or an ID and any number. A first version refused every comment with two numbers, which
an independent model tester of this fix found. Python's strict `csv` parser was considered instead. It accepts two stray quotes that happen to
pair, which hide the rows between them, and refuses padded quoted fields, which load correctly.

**Test.** `tests/datasets/test_exact_rows.py`: `test_unclosed_quote_in_the_last_column_is_refused`,
`test_malformed_row_is_refused_although_its_id_starts_like_a_comment`,
`test_one_stray_character_drops_no_row_and_reveals_no_value`.

**Cost.** One regular expression over the columns that are not features.
