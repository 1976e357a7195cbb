# `finalize-upgrade` succeeded beside a node of 0.4.0

**Found by** an independent model tester of the operator's tools.

**How it showed.** The command reported a complete upgrade while a node of 0.4.0 ran. That node went on serving, with every bug that 0.5.0 fixes.

**Cause.** The command compares the cluster versions that the nodes support, and both releases had 3.

**Fix.** This release has cluster version 4, whose online migration converts nothing. Comparing the releases' names would not have stopped an offline
node that returns later.

**Test.** `test_upgrade_from_release_0_4_0_is_final_only_without_its_nodes`.

**Cost.** Release 0.4.0 cannot open a finalized store, or one that this release has created.
