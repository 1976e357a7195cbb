# `restore --buyer-store` ignored the backup that it was given

**Found by** an independent model tester of the operator's tools.

**How it showed.** The operator had let the archiver follow the empty replacement of a lost buyer store. Restoring that store from a backup then added
nothing, although the backup had the sold task.

**Cause.** The archive's copy was newer, and so replaced the backup as the only source.

**Fix.** This restore only adds rows, so it uses both sources, the newer one first. From the older one it omits the markers and what had expired. A
restore of all stores still takes one copy of each, because it must not mix rows from before and after a migration. It names what that copy lacks, and
exits with 1.

**Test.** `test_buyer_store_restore_uses_the_backup_and_the_archive`.

**Cost.** One more pass over the store, not timed.
