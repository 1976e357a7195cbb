# Different tables shared a lineage, and nearly equal ones do not

**Found** in the project's [own measurements](../repeat-purchases.md).

**Symptom.** 0.3% of different tables of one site and size shared their purchases. Changing a task's metric, or removing
one training row, sold a purchased seller again.

**Cause.** The lineage hashed the row count and two column indices. A resale needed only a gain.

**Fix.** A training set is compared with the buyer's stored ones of the same shape. They are equal if three quarters of
the columns' means are within a quarter of a standard error. A [resale](purchased-seller-paid-again.md) needs new evidence.

**Still open.** Another row count is another lineage, unless the task has `builds_on`. A tolerance there would join tasks
that programs for 0.2.0 expect to be separate. Lineages that collided in 0.2.0 stay shared.

**Tests.** `test_summaries_of_independent_tables_from_one_site_differ` finds no collision in 4,950 pairs.
`test_seller_is_not_sold_again_for_a_training_set_with_one_row_less` is an expected failure.

**Cost.** Up to 2 kB in the buyer's store for each training set.
