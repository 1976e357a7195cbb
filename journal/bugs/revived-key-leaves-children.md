# A key that a revived key had created stayed active

**Found by** an independent model tester of keys and approvals.

**Symptom.** A node that had missed a revocation started first after a restore. The revoked key created another there,
which outlasted the restored revocation.

**Cause.** A key's status depended on its own hash and its primary key, but not on its creators.

**Fix.** A key is revoked if any of its creators is. `restore` also logs the revocations of the node whose
configuration it is given, before any node starts. If that node has missed one too, the key works until one that has it
starts.

**Tests.** `test_keys_that_a_revived_key_has_created_end_with_its_restored_revocation`,
`test_documents_and_revocations_outlast_a_theft_and_a_restore`.

**Cost.** One lookup in memory for each creator.
