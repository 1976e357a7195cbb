# The remedy of a refused backup acted on another archive

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `restore --until`, `backup` rightly refused its location. The command that it recommended accepted the loss in the nodes' archive, so the backup kept failing.

**Cause.** The recommended command named no location.

**Fix.** All three refusals that recommend it add their `--output`.

**Test.** `test_remedy_of_a_refused_backup_applies_to_that_backup`.

**Cost.** None.
