# A restore lost tasks whose chunks had moved since the backup

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a backup, the disks of two holders were replaced one at a time, so chunks moved to other nodes. After the backup's restore, 4 of 10 tasks failed with `not_found`,
although each chunk had two intact files and `lattice_degraded_chunks` was 0.

**Cause.** The restored location named the former holders. A node took each file whose location does not name it for redundant.

**Fix.** Such a file is redundant only if the named holders confirm two copies. Otherwise its node counts it as degraded, keeps it and repairs it, which writes a new location.

**Test.** `test_holder_repairs_a_restored_location_that_names_former_holders`.

**Cost.** A pass asks the named holders about each leftover file, not timed. If they are retired, the chunk is `unavailable` for the 10 minutes after which an absent holder is replaced.
