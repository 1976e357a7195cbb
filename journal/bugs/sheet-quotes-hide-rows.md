# Two stray quotes hid rows of a sheet

**Found by** an independent model tester of the input readers.

**How it showed.** With a lone `"` in a note of two rows, `erase --records` erased 3 of 5 records, and reported none as unmatched.

**Cause.** The text between the quotes is one valid cell.

**Fix.** Sheets now use [the reader of feature files](sheet-applies-commented-row.md). Its test for hidden rows counts features. Without features it
would refuse any note with a line break and a few commas, so a sheet's cell must have the end of one row and the start of another. A quote inside a
comment hid rows in feature files too, and is refused.

**Test.** The forms with quotes in `tests/datasets/test_csv_forms.py`.

**Cost.** A note is refused if its lines have the delimiters of whole rows. Not timed.
