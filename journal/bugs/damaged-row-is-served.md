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

**What that missed.** A smaller cell count in a page's header leaves only intact entries. `PRAGMA integrity_check` found all 6,689, but it reads the
whole file, so it cannot precede each read. At a node's start it would delay every restart, and still miss later damage.

**The second fix** replaces the check of adjacent entries. The keys have a second index, `redundant_keys`, and each read repeats its query there, in
the same snapshot. One damaged page belongs to only one of the two. SQLite maintains the index for any writer, so the format keeps its version.

| One flipped bit in the header of a page, with 300 rows | Flips | A read is wrong |
| --- | ---: | ---: |
| Adjacent entries | 1,440 | 32 |
| Second index, whose pages are included | 2,016 | 0 |

Of 2,000 flips anywhere in those pages, none gave a wrong read either.

**What remains.** Rows of 0.2.0 have no checksum until they are written again.

**Tests.** `tests/ledger/test_damaged_documents.py`. `test_changed_page_header_hides_no_row` was an expected failure until the second fix.

**Cost.** A lookup of one 2 KB row took 24 microseconds instead of 13, and of an absent one 26 instead of 13, in one run on a busy machine.
On 300,000 rows of 3 KB, the second index added 1% to the file of 1.25 GB, and 2.5 s to its first opening. In three alternating runs on a busy machine, a lookup took
0.24 to 0.40 ms instead of 0.18 to 0.24, and a commit of four rows 3.0 to 4.0 ms instead of 2.1 to 4.5. Damage to the second index also refuses reads, until a `REINDEX`.
A damaged row that all requests need, such as a party's, stops the market until a restore. So does a damaged open payment stop the sweep.
