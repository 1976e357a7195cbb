# `restore --ignore-archive` exited with 0 after two kinds of loss

**Found by** an independent model tester of the operator's tools.

**How it showed.** In a market without an archive, the option omitted a confirmed deposit and withdrawal that the node's `receipts/` had, and said nothing.
With an archive that had lost its last commits, it undid a confirmed withdrawal of which no node had a copy. Both `restore` and `verify` exited with 0.

**Cause.** The [earlier fix](ignored-archive-drops-node-copies.md) looked at the copies only if an archive was configured. It also used the node's `archive-end` to judge the archive, but reported that only without the option.

**Fix.** Without an archive, the command names each copy that the backup lacks. It does not import them: no message advises the option there, so it is a choice of the backup's state.
Whenever the command does import the copies, it also compares the backup with `archive-end`.

**Tests.** `test_lost_payments_are_never_denied_and_are_imported_once`, and the case `truncated` of `test_ignoring_a_lost_archive_keeps_the_nodes_copies`. Both expected the exit status 0, and now expect 1 and the loss's name.

**Cost.** After an archive's loss, the restore of an older backup exits with 1 even if the copies have replaced every later write. The store is usable.
