# Errors of sheets and DICOM files named a false cause

**Found by** an independent model tester of the input readers.

**How it showed.** Two label columns, an unknown code page, a rounded patient ID, a sheet without `record_id` and a DICOM file without a preamble each
got a message about something else.

**Cause.** Several causes shared one message, and a sheet without a known header went to the reader of feature files.

**Fix.** Each has its own message. A CSV file with few numbers is a sheet, whatever its header.

**Test.** `test_ambiguous_sheet_is_refused_with_its_cause`, `test_label_sheet_without_record_id_names_the_option` and
`test_contradictory_dicom_file_is_refused_with_its_cause`.

**Cost.** None.
