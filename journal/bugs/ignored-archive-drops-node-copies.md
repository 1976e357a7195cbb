# After the archive's loss, a restore dropped what the node had confirmed

**Found by** an independent model tester of the operator's tools.

**How it showed.** The archive was lost, the node confirmed a deposit and a payment on its own copies, and then the store was lost. `restore BACKUP` asked for `--ignore-archive`,
and with it exited with 0 without either write. The node did not import them when it started.

**Cause.** The option meant both that the archive is unusable and that the operator chooses an earlier state. Nodes have copies exactly when the archive has failed.

**Fix.** With that option, `restore` reads the configured archive's last state. Unless that is intact, it imports the node's copies and requests the other nodes' imports.

A second model tester showed that an archive without its last commits counted as intact. The node's `archive-end` now shows that loss.
A stalled archive cannot be told from a choice of the backup's state, so `restore` then imports nothing, names each copy that the archive lacks, and exits with 1.

**Tests.** `test_ignoring_a_lost_archive_keeps_the_nodes_copies` and `test_ignoring_an_archive_names_the_confirmed_writes_that_it_lacks`.

**Cost.** One read of an intact archive's last state, and a look-up for each copy, not timed. To return to a backup while the archive is lost, the operator must first delete `receipts/`.
