# A commented CSV row was a record, and other misread files

**Found by** an independent model tester of the clinic's commands and readers.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `# P7,...` moved a stored record to patient `# P7`, so `erase --patient P7` left it | Only a row with a wrong field count could be a comment | `#` and a space start a comment. `#P7` among IDs without `#` is refused |
| A comment below the header, with a date or padded with delimiters was refused, and so was `numpy.savetxt`'s header | The layout took comments for data, and a date for numbers | Both skip them |
| A totals row was a record | Nothing checked | A last row within 2% of the sum of the others is refused |
| IDs such as `4.10001E11` united patients | The check needed a plus sign | They are refused, unless one ID of the block has all its digits, as when Java writes exact doubles |
| A Parquet page with a wrong checksum was read | Arrow verifies none by default | It is turned on |
| One NaN split group `0` into `0` and `0.0` | Only a block without NaN was converted to integers | Each value is |
| A scalar NPY field beside a vector field was a feature | Only the Arrow reader had that rule | Both have it |

An independent model tester of the clinic's fixes found two gaps. An indented `# P7` was still a patient, and is now a comment
(`test_indented_comment_is_skipped`). The fix also dropped all rows of a group `# 2 scanner` in the first column. Textual groups and
sites now count as free text, and a repeated such value in another `*_id` column is refused
(`test_category_may_start_with_a_comment_mark`, `test_repeated_metadata_id_that_starts_with_a_comment_mark_is_refused`).

A first column of dates counted as free text too, so its commented rows stayed records. It no longer does
(`test_row_that_starts_with_a_date_can_be_commented_out`). The first fix also took notes that mostly start with a date for such a column,
and dropped their rows of `# none` (`test_notes_that_start_with_dates_are_free_text`).

An independent model tester of the clients then showed that one cell reversed the meaning of `# ` in such a column. With one `NA`, quoted dates
or a time zone, a commented row was stored. Below 200 bare dates, later notes of `# none` were dropped. The test of the column now accepts those
spellings (`test_date_spelling_keeps_no_commented_row`). Because it sees only a sample, each `# ` row is also checked against it: other text among
dates, or a date among other text, is refused (`test_comment_mark_among_dates_and_other_text_is_refused`).

**Limit.** In a first column of free text, `# none` is a valid note, and the property test writes it. Such a row stays data.
A column of dates in a spelling that the reader does not know counts as free text.

**Tests.** The last eight tests of `tests/datasets/test_exact_rows.py`, from `test_row_that_is_commented_out_is_skipped`.

**Cost.** IDs that start with `#` and a space, or of which only some start with `#`, cannot be the first column of a CSV file.
