# `restore --ignore-archive` took an inconsistent archive for an intact one

**Found by** an independent model tester of the operator's tools.

**How it showed.** The archiver copied a damaged ledger row, so `restore` refused the archive. With `--ignore-archive` it dropped a confirmed deposit and exited
with 0. If the damaged row was that deposit's outcome, it ended in a traceback.

**Cause.** [The test for an intact archive](ignored-archive-drops-node-copies.md) scrubbed its objects, and did not verify its ledger.

**Fix.** An archive whose ledger `restore` would refuse counts as damaged, so the node's copies are imported.

**Test.** `test_ignoring_an_inconsistent_archive_imports_the_nodes_copies`.

**Cost.** That option also replays the archive's journal; not timed.
