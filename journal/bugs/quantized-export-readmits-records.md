# A quantized export brought erased records back

**Found by** an independent model tester of the clinics' commands.

**Symptom.** The features had a large common mean and no IDs. After 1,000 records were erased, an export quantized to 8 bits by row
stored 83 to 89 of them again, although it changed none by 1% of its norm. Release 0.2.0 stored 564.

**Cause.** Tokens tolerate 1% of a row's distance from the table's center, not of its norm, as the guide had said. A coarser file must
be refused, but only rounding to fixed decimals was detected.

**Fix.** `estimate_rounding_steps` also detects two or three significant digits, and evenly spaced levels in rows or columns. The
tester's export is now refused. Tokens are unchanged: without the centering, distinct records with a common mean would match.

**Test.** `test_coarse_export_is_refused_only_if_it_has_erased_records`.

**Still open.** Values that were transformed after their rounding are on no grid, and look like similar new records.
`test_export_that_was_transformed_after_its_quantization_is_refused` is an expected failure.

**Cost.** Two sorts of 256 rows for each block, not measured. A coarse file is refused if 1% of its new rows are near known records.
