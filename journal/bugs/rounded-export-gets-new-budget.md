# A rounded export of stored records got a new budget under new IDs

**Found by** independent model testers of the clinic's node.

**How it showed.** 5,000 stored Fashion-MNIST embeddings were added again under new IDs, after a rounding to 8 bits with one scale beside 20,000 new rows, or alone to 6 bits.

**Cause.** Such a rounding moves each record out of all of its tokens' cells.

**Fix.** `add` compares 256 of the new rows with every stored row. It refuses the file if a tenth of them, and at least 8, are twice as near to one record of another patient as to any other,
and if that is four times as frequent as among the stored rows. Both exports are now refused. New rows, 20 to 30,000 of them with 4 to 128 features, had no match.
A second model tester found that a whole file of a distant site was refused if one record of that site was stored, so the matches must now have 8 different records.
A third one showed the same refusal with 12 such sites. It is open, as `test_new_records_near_many_stored_outliers_are_no_coarse_export`, and no fix was tried: requiring more records would admit repeated copies of a few.

**Tests.** `test_coarse_export_of_stored_records_under_new_ids_is_refused`, and the three tests after it.

**Cost.** 512 distances for each stored row in each `add`, which took 10 ms for 5,000 rows. Near-identical photographs under other patients need `--distinct-ids`. A file
in which under a tenth of the new rows are such copies still passes, and so do [erased records](new-embedding-gets-new-budget.md).
