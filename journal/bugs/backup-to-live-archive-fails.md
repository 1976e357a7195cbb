# A backup to the live archive failed under load

**Found by** an independent model tester of the recovery tools.

**How it showed.** `backup` ended with "another process is writing". On a full disk it ended in a traceback.

**Cause.** A busy archiver commits every 20 ms, and so wins each race for the next commit. The error of a failed `write` names no file, and the command line
prints only those that do.

**Fix.** After a conflict, the backup also accepts a state whose markers were written after its own start, because that state has every earlier write.
Repeating the attempt alone would lose the same race. A directory's errors name the object's path.

**Test.** `test_backup_succeeds_if_a_running_archiver_wins_every_commit` and `test_full_disk_is_reported_with_its_path`.

**Cost.** Such a backup takes up to two heartbeats longer (not timed).
