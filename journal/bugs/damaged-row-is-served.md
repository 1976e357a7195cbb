# A node served a damaged SQLite row

**Found by** an independent model that read [the checksums' first version](verify-misses-changed-documents.md), and reproduced on a cluster.

**How it showed.** With one flipped bit in the file, a node reported a balance of 998,951,424 cents instead of 1,000,000,000.
Its next write would have given that balance a valid checksum.

**Cause.** Only `verify` and `backup` compared checksums. MongoDB checks its own pages, and SQLite does not.

**Fix.** Each SQLite read and transaction checks its rows, and raises `DamagedStoreError`. A batch of ledger commands that meets one is
repeated command by command, so that only its readers are refused. `backup` still saves such a store, and `restore --buyer-store` treats a
damaged row as lost; it would otherwise have failed halfway.

A changed key in the index hides a row, which then has no checksum to fail. But a misdirected search ends next to the changed entry. So a
lookup that finds nothing, and each end of a scan, compares the two adjacent entries with their rows.

| Of 7,976 single flipped bits in one index page of 30 keys | A lookup wrongly finds nothing |
| --- | --- |
| No check | 6,689 |
| Adjacent entries (prototype figure) | 9 |

**What remains.** A smaller cell count in a page's header leaves only intact entries. `PRAGMA integrity_check` found all 6,689, but it reads the
whole file, so it cannot precede each read. At a node's start it would delay every restart, and still miss later damage.
Rows of 0.2.0 have no checksum until they are written again.

**Tests.** `tests/ledger/test_damaged_documents.py`. `test_changed_page_header_hides_no_row` is an expected failure.

**Cost.** A lookup of one 2 KB row took 24 microseconds instead of 13, and of an absent one 26 instead of 13, in one run on a busy machine.
A damaged row that all requests need, such as a party's, stops the market until a restore. So does a damaged open payment stop the sweep.
