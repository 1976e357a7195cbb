# A node purged the quote that an import needed

**Found by** an independent model tester of the recovery tools.

**How it showed.** A lost deposit had to be repeated before its payment's receipt could be imported. The node that was started for it purged the
restored quote as unsold. The buyer was then charged, and got no model.

**Cause.** A restored store cannot know which of its quotes and tasks were sold later, and kept their purge times.

**Fix.** `restore` and `force-recovery` postpone the purge of every unsold quote and task to at least seven days later. That also covers a receipt
that a buyer sends later. Nodes no longer purge a buyer store during its restore, whose last step retains what was sold.

Suspending all purges was rejected: new quotes would fill the disk. An offline deposit command would have covered only this order of steps.

**Test.** `test_recovery_keeps_unsold_rows_for_an_import` and `test_store_is_not_purged_during_its_restore`.

**Cost.** A recovery reads the tasks and quotes once more, and rewrites those that expire within seven days; not timed. They stay on disk for that
long.
