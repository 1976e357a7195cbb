# A few added rows of one class resold a seller

**Found by** an independent model tester of purchases.

**Symptom.** A buyer added 48 rows of one class to 2,400 training rows, and paid 53,000 to 73,000 cents again for the same seller, in 4 of 4 trials.
With 48 rows that were distributed like the others, the seller was `already_purchased`.

**Cause.** [Nearby tables](one-row-split-lineage.md) are compared by their means, within 0.25 standard errors. That limit assumes
a random sample. Rows that are alike move the means in proportion to their number, not to its square root.

**Fix.** Each stored training set also has the 128 smallest hashes of its rows. Two tables of nearby row counts are joined if the smallest hashes of their
union are those of one of them. That always holds if one table contains the other, in any row order. A table with over a tenth of repeated rows
has no hashes, because a bootstrap sample would otherwise join its source.

A wider limit for the means was rejected: independent tables with correlated columns were as close as 0.49.

**Limit.** Hashes need exact values. A [later fix](rounded-rows-split-lineage.md) covers rounded tables.

**Tests.** `test_added_rows_of_one_class_keep_the_lineage`, and the last three of `tests/exchange/test_lineage_ids.py`.

**Cost.** 512 bytes for each training set, and one CRC-32 of each row.
