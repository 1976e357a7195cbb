# Sheets with notes, padded quotes or unnamed columns were refused

**Found by** an independent model tester of the fixes to the input readers.

**How it showed.** Release 0.4.0 read a note with a line break and a comma, `P1, "left, arm"`, and rows without the header's unnamed last columns, as
Excel writes them. All three were now refused.

**Cause.** [The reader of feature files](sheet-applies-commented-row.md) took the note for hidden rows, and refused every other field count.

**Fix.** A note in an unused column hides no rows if a space follows each of its delimiters and the file has no padding. A row that Arrow rejects is
parsed again with padding, and is kept if it has exactly the named columns. A row that lacks a named column is still refused, because it could lack
any of them.

**Test.** `test_unambiguous_sheet_gives_its_rows_in_order`, and the further cases of `test_ambiguous_sheet_is_refused_with_its_cause`.

**Cost.** Not timed.
