# Payments are confirmed on a damaged archive until the scrub finds the damage

**Found by** a [review of the archive](../archive-review.md). It is open, and only its duration can change.

**How it shows.** An old object of the archive is deleted. The archiver confirms later payments, and a restore fails until the scrub has found the object and the store has been copied again.
Data is lost only if the replicas are also lost in that time.

**Why no fix closes it.** Storage does not report an object's loss, so the archiver knows only what it has read. Reading the whole state before each confirmation takes 80 minutes for 20 GB at the scrub's rate.
It would not suffice either: the object can be lost just after that read, and the payment is then as exposed as it is today. A second archive would tolerate the fault, but is a new feature.

**Attempt.** A prototype checked the whole state after each commit, before its progress. Checking only that each value exists found a deleted object, but confirmed a deposit on an overwritten one.
Reading every object found both, and took 0.66 s for 500 MB in a cached directory. Above about 4 GB, every confirmation would therefore exceed `archive_wait_seconds`, and every withdrawal would be refused. Neither was kept.

**Test.** `test_nothing_is_confirmed_on_a_damaged_archive` is an expected failure.
