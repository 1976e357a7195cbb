# A quantized export brought erased records back

**Found by** an independent model tester of the clinics' commands.

**Symptom.** The features had a large common mean and no IDs. After 1,000 records were erased, an export quantized to 8 bits by row
stored 83 to 89 of them again, although it changed none by 1% of its norm. Release 0.2.0 stored 564.

**Cause.** Tokens tolerate 1% of a row's distance from the table's center, not of its norm, as the guide had said. A coarser file must
be refused, but only rounding to fixed decimals was detected.

**Fix.** `estimate_rounding_steps` also detects two or three significant digits, and evenly spaced levels in rows or columns. The
tester's export is now refused. Tokens are unchanged: without the centering, distinct records with a common mean would match.

**What failed.** A second tester found that the first version made `erase --records` match fewer rows, and refused an exact table of
standardized integers. The new estimate now only decides the refusal, and a grid must reach 64 steps from zero.

**Test.** `test_coarse_export_is_refused_only_if_it_has_erased_records`.

**Still open.** Values that were transformed after their rounding are on no grid, and look like similar new records.
`test_export_that_was_transformed_after_its_quantization_is_refused` is an expected failure. So is
`test_export_with_a_very_coarse_quantization_is_refused`. Of 5,000 real embeddings, 77 are still stored again after a quantization by column,
and 4,995 after one with a single scale.

**Cost.** Two sorts of 256 rows for each block, not measured. A coarse file is refused if 1% of its new rows are near known records.
