# Mixed encodings and Mac OS Roman garbled IDs

**Found by** an independent model tester of the input readers.

**How it showed.** `Zürich-01` became another patient ID, with exit status 0.

**Cause.** All text that is not Unicode was read as Windows-1252, and sheets lacked the test for mixed encodings.

**Fix.** Sheets now use [the reader of feature files](sheet-applies-commented-row.md). In such a file, a label or ID is also refused if it has an
accent and the lines end in CR, or if a letter stands beside a byte that is an accented letter in Mac OS Roman and mostly punctuation in Windows-1252.
Guessing was rejected: the bytes of `Sol’s` and `Solís` are equal.

**Test.** The encodings in `tests/datasets/test_csv_forms.py`.

**Cost.** A Windows-1252 file with `’` or `Š` in an ID, or in [some labels](windows-1252-label-is-refused.md), must be saved as UTF-8. Other code pages, and a few capitals of Mac OS Roman in a file
with other line ends, cannot be told from Windows-1252.
