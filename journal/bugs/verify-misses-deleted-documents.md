# `verify` passed a store that had lost a party, a sketch or a model

**Found by** an independent model that read [the checksums](verify-misses-changed-documents.md), and reproduced on the stores of both releases.

**How it showed.** With an entry of the directory's log deleted, `verify` exited with 0, and a node skipped that entry, even a revocation.
A deleted listing, and a deleted quote or task of a settled payment, were already found.

**Cause.** A deleted row has no checksum to fail, and outside the ledger only those two references were followed.

**Fix.** `settlement/stored_references.py` follows each reference in one snapshot: the numbers of both logs, the directory's log against the action
log, listings to their evidence, and settled payments to their models. A node refuses a directory log with a gap. A backup no longer
replaces a file that has a model which it lacks. `restore --buyer-store` deletes a task whose data is lost, because an upload would
otherwise find the task, and store nothing.

A deletion stays unnoticed if nothing refers to the row: an unsold quote or task, an audit report, or state that a clinic sends again. So
does a last evidence record that only announces a pilot, which a crash can leave out too. A count of all rows would notice them,
but every write would then conflict with every other.

**Test.** `tests/formats/test_deleted_documents.py` deletes each such row in turn.

**Cost.** `verify` and `backup` read each store once more, and hold its keys in memory, except those of the ledger and of quotes.
