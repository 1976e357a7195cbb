# `verify` passed a changed party, quote, sketch or lineage

**Found by** an independent model tester of the operator's tools. [The first fix](backup-replaces-only-copy.md) covered only rows that repeat the journal.

**How it showed.** With one byte changed in a party's record, `ledger verify` exited with 0. So it did with a deleted lineage, which
lets a buyer pay for the same seller again.

**Cause.** `verify` read only the ledger, and only the journal had hashes. SQLite has no checksums of its own.

**Fix.** Both engines store a CRC-32 of each row's key, value and expiry in the same write. A backup carries it, so damage from before
the backup still shows in the file. `verify` reads every store, and compares each lineage with its payments.

- In SQLite the checksum shares the column `revision`. A new column would have broken the inserts of a running 0.2.0 node as soon
  as a newer `verify` opened its file.
- A hash in each kind of record was rejected: about 50 kinds would each need a new format, and a new kind could omit it.
- `restore` loads and names a damaged row. A refusal would make every backup useless after one flipped bit in a sketch.
  The row then gets a new checksum, so it is reported only once.
- Nodes did not check on reading, because one damaged entry of the directory's log would stop the market. [They do now](damaged-row-is-served.md).

**Test.** `tests/ledger/test_damaged_documents.py`. It replaces an expected failure that changed a party's name through
`put_document`. That is an ordinary write, which gets a valid checksum; the new test changes the stored bytes of every row.

**Cost.** 1.4 microseconds for a write of 2 KB, and 5 ms for 10 MB. `verify` reads as much as `backup`, within the same snapshot
window. Rows of earlier releases have no checksum until they are written again, because nothing records their original bytes.
A 0.2.0 node that updates a ledger row in SQLite leaves its checksum outdated, so a store that this release has written
must not go back to that one.

## Two remainders

**Found by** an independent model tester of the store's fixes.

**A damaged index hid rows.** One flipped bit in SQLite's key index hid 31 of 67 rows, and `verify` and `backup` exited with 0.
Both scanned the index, and a checksum covers only a row that is read. A snapshot of a whole store now starts with
`PRAGMA integrity_check` in the same read transaction, and fails with its finding. A scan of the table instead was rejected, because a
damaged table page hides rows in the same way. It costs one more read of the file, and such a store has no backup until it is
repaired. Test: `test_index_that_hides_a_row_fails_verification_and_backup`.

**The first fix reported false damage after an abandoned upgrade.** `restore` added checksums to a backup of 0.2.0, and that release's
nodes then left them outdated. In SQLite, a ledger row that had no checksum now gets none from `restore`. Every other write of 0.2.0
removes the checksum. Test: `test_restore_adds_no_checksum_that_release_0_2_0_would_leave_outdated`.
