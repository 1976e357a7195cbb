# The first file decided which records look alike

**Found by** an independent model tester of the clinic's node. A second one found the same merges from a missing-value code.

**Symptom.** After a trial file of 20 rows, erasing one record destroyed 304, and the next export added 19 of 6,000.
After an erased, unnormalized first file, half of the next one was dropped.

**Cause.** The tokens' column scaling came from the first file, or was 1 under 64 rows, and never changed. One shared token
made two records copies.

**Fix.** A file that no stored scaling suits gets its own, and is looked up under all of them. A shared token counts only if
the table rows are also near. For an erased record, which has no row, the token must single out one record of the file or
come with the same patient. The conversion separates stored records that share a fingerprint but are not near.

The first version verified only 16 records for each token. With a column that is rarely set but then large, it missed 662 of
12,000 rounded copies, where 0.2.0 had dropped 785 distinct records. The further records of a token are now matched by
their table rows. Scaling such a column by its range failed too: a tester put -9999 in 5 of 6,000 rows, whose table rows are
also equal. New scalings therefore compress each row's outliers. An export splits the stored records that only the old scaling
took for one. That first stored about 80 of 6,000 records twice, so a row is now looked up among its patient's records first.
Where nothing shows which of them was erased, all stay blocked.

Taking the scaling from the public transform was rejected, because the exchange could then make distinct records merge. The
transform can now only keep a rounded copy from being recognized, and never an exact one.

**Tests.** `test_small_first_file_merges_no_later_records`, `test_first_file_in_another_unit_drops_no_later_records` and
`test_records_that_shared_tokens_are_separated`.

**Cost.** One more hashing pass for each further scaling, of at most 8. The first export after an upgrade stores a second identity of 80 bytes
for each record.
