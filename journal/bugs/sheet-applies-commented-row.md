# `erase` destroyed the record of a commented-out row

**Found by** an independent model tester of the input readers.

**How it showed.** `# P-2,IMG-2` in an erasure sheet erased `IMG-2`, and `embed` wrote the patient `# P-2`.

**Cause.** Sheets and score files had their own CSV parsers, without the checks of feature files.

**Fix.** `CsvText` reads the rows of all three, and both other parsers are deleted. Only the search for the header differs. In a first column of free
text, a feature file takes `# ` as a value. A sheet refuses it, because either guess could erase or miss a record. A list of conflicts writes a
reference for an ID that starts with `#`.

**Test.** `tests/datasets/test_csv_forms.py` runs one table of forms against four readers. Of 263 variants of five files, as users save them, none of
an ordinary form changed a value. A row of totals or units in a label sheet is read as a row without a file, and a Markdown fence below a list of IDs
as an unknown ID.

**Cost.** Not timed. A score file in CSV needs Arrow, like every other CSV file, and its error for a wrong field count numbers the rows from the
header.
