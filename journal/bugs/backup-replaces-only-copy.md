# A backup replaced the only good copy

**Found by** an independent model tester of the operator's tools.

**How it showed.** After the loss of a buyer store, `restore` refused because the ledger was not empty, and the next `backup`
overwrote the only copy of the sold tasks and quotes. With one flipped bit in a statement row, `verify` passed and `backup`
replaced the intact file.

**Cause.** The successor check compared only the journal's last entry and the stores' names. The verifier ignored statements, payment
histories, stored outcomes and most fields of a payment. A restore was all or nothing.

**Fix.** `ledger/backup_succession.py` requires every unexpired document of the kinds that are never deleted, and an equal value
for the immutable ones. It lists those kinds and not the deletable ones, so that a new temporary key cannot block backups.
`ledger/derived_rows.py` replays the omitted rows from the journal, with one running hash for each log. `verify` and `backup` look up
each settled payment's quote and task. `restore --buyer-store` merges one store, because a node may have written to the empty
replacement. It marks a sold task that no backup has, since `verify` would otherwise fail for ever.

The first version of that restore took any stored document for intact. A later model tester showed that a quote or task which was open
at the backup, and sold afterwards, came back with its expiry and was purged. So did a lost task that was uploaded again. The check now
requires a permanent copy, the restore retains such documents before it ends, and an upload reads the marker, which costs one read.
The restore also registers every task's training set again, because an upload to the emptied store replaces that record.

**Test.** `tests/ledger/test_backup_contents.py` and `tests/system/test_lost_buyer_store.py`.

**Cost.** Replacing a backup reads both files once more, and holds the old file's retained keys in memory. `verify` holds a few fields of
each payment. Neither was timed. A backup with a damaged statement row no longer restores. Documents outside the ledger
[got their checksums later](verify-misses-changed-documents.md).
