# `ledger backup` refused a healthy replica set of an earlier release

**Found by** an independent model tester of the operator's tools.

**How it showed.** The upgrade begins with the operator's package and a backup. That backup exited with "no majority of store replicas
has caught up".

**Cause.** [A backup first replicates the spools](backup-incomplete-or-unrestorable.md), and a spool counted only on a server with
[the marker](old-disk-in-read-quorum.md) that only new supervisors write.

**Fix.** If two marked voters do not answer in time, the spools of all three replicas count too, with or without markers. A row was on two disks, and at most one has
lost it. Under 0.1.0 no client may use a spool, so a refusal by an unmarked server counts as an empty one.

Skipping the spools of an earlier release was rejected, because the backup would then omit confirmed quotes.

**Test.** `test_backup_has_a_quote_that_is_only_in_the_spools`, with the markers removed. The tester's case passes on real sets of 0.1.0 and 0.2.0.

**Cost.** Before their upgrade, all three replicas must run during a backup. A listing of quotes whose spools take over 0.2 s sends three more reads.
