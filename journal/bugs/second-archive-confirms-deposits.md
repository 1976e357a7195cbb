# A second copy of the archive confirmed deposits

**Found by** an independent model reviewer of the archive.

**How it showed.** With the nodes' archiver dead, `archive --config store.toml --output SECOND` made nodes confirm deposits that their own archive lacked,
even with `archive_wait_seconds = inf`, and hid the warning.

**Cause.** An archiver whose file had no `archive` always published its progress, and nodes did not look at its location.

**Fix.** A node accepts only the progress of its own `archive`, and its warning names any other. That alone would let two archivers overwrite each other's
progress. So each node also stores its `archive` when it starts, and an archiver without that setting publishes only for that location. The progress
carries the nodes' name of the location, because only the archiver's machine can resolve a symbolic link.

**Test.** `test_second_copy_confirms_nothing`.

**Cost.** One write at a node's start. Nodes whose `archive` names different paths no longer share an archiver.
