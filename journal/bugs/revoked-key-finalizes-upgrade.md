# A revoked operator key finalized an upgrade and changed the key ring

**Found by** an independent model tester, in a review of [the check at the commit](revoked-key-commits-late.md).

**Symptom.** `finalize-upgrade`, `rotate-key` and both steps of `revoke-key` took effect after the revocation of their API key
had returned, if their node was paused before its write. The first one ends the possibility of a rollback. On real nodes
and replicas, `revoke-key` committed late in 4 of 5 trials, and in none of 5 after the fix. The others were shown in process.

**Cause.** These four routes checked the key only before their handlers.

**Fix.** Their writes expect the revision of the row that each operator's revocation rewrites, as a schema's does.

**Tests.** `test_upgrade_and_key_ring_change_only_with_a_valid_key`.

**Cost.** One more read, and one refresh of the directory, for each of these calls. Not timed. No format changes.

A buyer's tasks, quotes and jobs had [the same gap](revoked-key-stores-task.md).
