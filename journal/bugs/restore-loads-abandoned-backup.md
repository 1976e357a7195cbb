# `restore` loaded an abandoned backup beside a newer archive

**Found by** an independent model tester of the recovery tools.

**How it showed.** After a mistake was undone with `--until`, a restore of a backup with that mistake omitted every later payment, and exited with 0.

**Cause.** One result stood for both an older archive and a diverged one, and it meant: use the backup.

**Fix.** If the later source lacks journal entries of the earlier one, the command refuses, and the operator chooses. That includes an archive whose
journal is a prefix of the backup's, because it can have later tasks and admissions. [The markers](restore-drops-rows-of-diverged-backup.md) show that.

**Test.** `test_abandoned_backup_is_restored_only_by_choice`.

**Cost.** Such a restore needs `--ignore-archive`. No format changes.
