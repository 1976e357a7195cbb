# `backup` called a completely restored store stale

**Found by** an independent model tester of the recovery tools.

**How it showed.** An idle market was backed up, lost, and restored from its archive. Each later backup failed with "the store is behind".

**Cause.** The archiver does not commit for markers alone, so the archive lacked the backup's marker.

**Fix.** A restore writes a marker that is named by the digest of the loaded keys and revisions. A store without an archive's marker continues that
archive if it has the marker of that archive's last state.

Committing for other archives' markers was rejected, because two running archivers would trigger each other for ever.

**Test.** `test_backup_continues_exactly_if_the_restore_lost_nothing`.

**Cost.** A restore reads the archive's pages once more, and so does the comparison of a restored store that lacks a marker; not timed. One new row,
which 0.4.0 ignores.
