# A restore made revoked and suspended parties active again

**Found by** an independent model tester of keys and approvals.

**Symptom.** After the restore of an earlier backup, both buyers' keys worked, and the revoked one bought a model. The
node's disk was intact.

**Cause.** A node copied only the hashes of revoked API keys, and did so after the call had returned.

**Fix.** The copy has each inactive party too, and is written before the call returns. A node enforces it from its
start, and logs what the store has lost. Each change has a time that increases along the log, and a restored change
keeps its time, so an outdated copy does not undo a later reactivation.

**Tests.** `test_party_keeps_its_latest_status`, `test_outdated_copy_does_not_undo_a_reactivation`,
`test_revoked_party_that_the_log_has_lost_is_not_admitted_again`,
`test_revocation_is_on_the_nodes_disk_when_it_returns`.

**Cost.** One `fsync` for each revocation; not timed. A node that cannot write the copy answers `outcome_unknown`. The
copy and the log's entries have a new field each, which release 0.4.0 ignores.
