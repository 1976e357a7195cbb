# A restore did not notice that the archive had lost its last commits

**Found by** an independent model reviewer of [the archive](../archive-review.md).

**How it showed.** With the newest commits deleted and every store lost, `restore` loaded an earlier state and exited with 0.

**Cause.** A shorter archive is consistent, and only the stores' markers recorded its length.

**Fix.** Each node writes the last journal entry that it has seen in the archive to its own disk, once a second if that has changed. `restore` compares the loaded
journal with it, and exits with 1. Writing before each confirmation would close the last second too, but would add a disk's synchronization to every payment.

**Test.** `test_restore_reports_an_archive_without_its_last_commits`.

**Cost.** At most one small synchronized file a second on each node (not timed). It reports the loss and cannot repair it, and needs a node's disk.
