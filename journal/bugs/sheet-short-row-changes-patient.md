# A short row of a sheet changed a patient

**Found by** an independent model tester of the input readers.

**How it showed.** `IMG-1,5` under `record_id,patient_id,label` moved the record to the patient `5`.

**Cause.** Short rows were padded with empty cells.

**Fix.** Sheets now use [the reader of feature files](sheet-applies-commented-row.md). It refuses a row with another field count.

**Test.** The short and long rows in `tests/datasets/test_csv_forms.py`.

**Cost.** A sheet that omits only the empty cells of its last named columns is refused too, since nothing tells the two apart.
