# `restore` dropped a backup's rows that the archive had given up

**Found by** a seeded test of recovery sequences.

**How it showed.** A restore from a stale archive lost a buyer's row, and the operator accepted that loss. A later restore of the backup that had the
row loaded the archive's copy, and exited with 0.

**Cause.** Only the journals were checked for divergence. For all other rows, the later copy won.

**Fix.** One rule decides for every store. A copy continues another if it has that one's archived marker, or the marker of a restore of its rows; for
the ledger's store, it also needs its journal. If neither continues the other, `restore` refuses. `--buyer-store` uses both.

**Test.** `test_recovery_has_every_write_of_its_sources`, with seeds 0 and 5. It draws sequences of writes, backups, stale archives, restores,
interruptions, `--until` and forced recoveries. Of 40 seeds, 4 failed before the fix and none after it.

**Cost.** A backup from before a restore by release 0.4.0 can be refused although nothing was lost. Naming no location then loads the archive.

`test_recovery_has_every_copied_or_receipted_write` also draws receipts and their imports, added buyer stores, moves to replicas, new root keys, an unmounted archive and damaged commits. It passed on 40 seeds.
On release 0.4.0, nine of its ten seeds fail, for five bugs: a forced recovery overwrites a buyer store, a node starts during a restore, a former root's receipts are skipped,
a second archive starts under the mount point, and `verify-backup` passes a damaged commit.
