# After a draft upload, a few added rows resold a seller

**Found by** an independent model tester of purchases.

**Symptom.** A buyer uploaded 2,400 rounded rows, then the exact ones, and bought a clinic. With 48 more rows of one class, it paid about 30,000 cents for that clinic again.

**Cause.** A training set that matched a stored one by its means was not stored, so only the draft had [row hashes](added-class-splits-lineage.md).

**Fix.** A matching set with new row hashes adds an entry, with the means and the lineage of its match.

**Test.** `test_added_rows_keep_the_lineage_of_a_table_that_matched_a_draft`.

**Cost.** One entry for each variant of a table, up to 256. Later variants store no hashes.
