# A repeated backup failed for good after a long quiet period

**Found by** an independent model reviewer of the archive.

**How it showed.** After 750,000 heartbeats and with `timeout_seconds = 2`, each `backup` to the old location timed out on healthy replicas. By extrapolation,
the default fails after 12 to 16 idle hours.

**Cause.** MongoDB returns a batch of a change stream only when it is full or the oplog ends, so one read skips all filtered entries within one timeout.
The position did not advance, and each retry started at the same entry.

**Fix.** If the read times out three times while the store answers other reads, it counts as a gap, and the capture compares the whole store instead.
Passing the heartbeats through the filter was considered. It would load every running archiver, and would not help with entries of other collections or databases.

**Test.** `test_backup_reads_the_whole_store_if_only_its_change_log_times_out`.

**Cost.** Such a backup takes three timeouts and a read of the whole store (not timed). It still writes only the differences.
