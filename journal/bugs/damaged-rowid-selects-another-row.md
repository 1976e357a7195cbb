# A damaged rowid in a SQLite index selected another row

**Found by** an independent model tester of the operator's tools.

**How it showed.** With one flipped rowid bit in the key index, an upgraded store of 0.2.0 reported another buyer's balance: 6,000 cents instead of 1,000.
On a new store, such a bit in a heartbeat's entry made a node delete an intact ledger row.

**Cause.** [Reads compared only the keys of the two indexes](damaged-row-is-served.md), and only after the checksum. The other row either had no checksum, or
failed it under the wrong key and was discarded. Writes followed the entry unchecked. So did the purge in the index `expiry`, which a unit test showed.

**Fix.** Reads and writes first compare `(key, rowid)` in both indexes. The purge confirms `expires_at` in the row.

**Tests.** `test_changed_rowid_in_the_index_affects_no_other_row`, `test_changed_rowid_in_the_expiry_index_purges_no_other_row` and
`test_changed_expiry_in_the_index_purges_no_unexpired_row`.

**Cost.** On 30,000 rows of 2 KB, in three alternating runs on a busy machine, a commit of four rows took 1.06 to 1.36 ms instead of 1.07 to 1.22,
and a lookup 0.20 to 0.24 ms instead of 0.23 to 0.26. A write to a damaged entry also fails the writes of its group commit.
With a damaged heartbeat entry, `cluster up` did not finish within 15 s, before or after the fix.
