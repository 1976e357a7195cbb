# Ordinary column types and names were refused

**Found by.** An independent model tester of the clients, and one who worked from public bug reports.

**Symptom.** A UUID column gave a traceback. Polars text and categorical columns, empty Parquet columns and CSV
vectors of 8,192 features were refused. `SubjectID` was not a patient column, and the decimal label 0 became
`0E-10`.

**Cause.** Every Arrow type that was not text, a date or nested counted as numeric. Names were compared with their
underscores. Python's `csv` module limits a field to 128 KiB.

**Fix.** Columns are converted to plain types first, and only numeric types are features. A name also matches
without its punctuation.

**Test.** `tests/datasets/test_exact_rows.py`: `test_arrow_types_of_other_libraries_are_read`,
`test_patient_column_is_recognized_without_punctuation`, `test_widest_vector_reads_from_one_csv_cell`,
`test_decimal_labels_are_integers`.

**Cost.** Reading a CSV file raises the process's `csv.field_size_limit` to 4 MiB.
