# A restore charged a running outcome audit twice

**Found by** a CI run on a busy machine, in which `test_archive_has_every_confirmed_write_after_all_disks_are_destroyed_under_load` failed.

**How it showed.** A payment had drawn an outcome audit when the disks were destroyed. After the restore, its seller answered `conflict`, and the audit ran again under a new ID.
With every payment audited and the archiver killed first, a cluster charged all four sellers twice.

**Cause.** The plan was stored before the first charge, but not archived. The restored exchange planned again from the lowered budget, and the seller refused other settings
under the same ID. A result that the archive lacked had the same effect, because the seller had closed its session. Solo pilots and training jobs shared both gaps.

**Fix.** A pilot waits for the archive before its first round, and again before it closes the sellers' sessions. That cluster now charges each seller once.
Adopting the settings that the seller reports was rejected: it could claim an audit too small to fail.

**The test was also wrong.** It required unchanged spending, although a payment that is held at the crash may start its first audit after the restore. It now allows exactly that charge: one audit, at its session's cost.

**Test.** `test_audit_starts_after_its_plan_is_archived_and_closes_after_its_result_is`.

**Cost.** With an archive, each pilot, audit and training job waits twice for the archiver's heartbeat, which comes every second. After `archive_wait_seconds` without it, the pilot proceeds.
A restore can then still repeat it, within the seller's ceiling.
