# `restore --ignore-archive` took an archive with a damaged row for an intact one

**Found by** an independent model tester of the imports.

**How it showed.** The archiver copied a purchase's row that did not match its checksum, and `verify-backup` named it. `restore BACKUP --ignore-archive` then
dropped a confirmed deposit and payment, whose copies the node had, and exited with 0.

**Cause.** [The earlier fix](inconsistent-archive-counts-as-intact.md) replayed the archive's journal, and ignored the rows' checksums.

**Fix.** An archive with a row that does not match its checksum, in any store, counts as damaged, so the node's copies are imported.

**Test.** `test_ignoring_an_archive_with_a_damaged_purchase_imports_the_nodes_copies`.

**Cost.** That option reads the archive's rows once more; not timed. With such an archive, an operator who needs only the backup's state must delete `receipts/` first.
