# The restore drill failed if a first training job started after the restore

**Found by** a CI run, in which `test_archive_has_every_confirmed_write_after_all_disks_are_destroyed_under_load` failed.

**How it showed.** A seller had one more charged session after the restore than before it: a training job. It had no job before, so nothing was charged twice.

**Cause.** The test was wrong. A purchase that is undelivered at the crash is delivered after the restore, with a training job if privacy noise has left half a point of headroom.
The test [allowed a first audit](restore-charges-running-audit-twice.md) for that reason, but no first job. With a job forced for one buyer and delayed by 12 s, it failed with the same message.

**Fix.** The test allows one first audit and one first job, each at exactly its session's cost. A repeated audit, a second job and any other spending still fail it. It passes with the forced job.

**Test.** The same one.

**Cost.** None.
