# One training row more or less resold a seller

**Found by** the developers, who had listed it as a limit of [lineages](../repeat-purchases.md).

**Symptom.** A buyer removed one of 60 training rows, and a purchased seller was quoted again at its full price.

**Cause.** Training sets are compared by their means, but were stored and found by their exact shape.

**Fix.** After storing a set, the registry also reads the shapes with up to 3% more or fewer rows, at most 100, and joins
the lineages of the sets that match. The stored keys are unchanged, so nothing migrates. A key without the row count
would have needed a migration, and one record for all of a buyer's sets.

The limit of 0.25 standard errors was too tight for small tables: without one of 20 rows, 1% of a simulated site's tables
matched. It now rises to 0.4 for small tables. In 18 settings (12 to 300 rows; the site, 8 of its columns, and 64 columns with
one dominant factor), the closest of 89,100 pairs of independent tables was 0.49 apart. At 20 rows or fewer, one row can still start a lineage.

**`ignore_purchases`.** A seller that was first bought with it is sold again. That is intended: the API defines such a model
as separate, and a buyer who wants two independent models pays for both. `docs/concepts/payments.md` now says so.

**Tests.** `test_seller_is_not_sold_again_for_a_training_set_with_one_row_more_or_less`,
`test_summary_ignores_a_few_added_or_removed_rows`. Tests and the fault workload that dropped or repeated rows to
get a new lineage now shift the features instead.

**Cost.** One more read of up to 200 keys for each new task. It was not timed.
