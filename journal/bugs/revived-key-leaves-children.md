# A key that a revived key had created stayed active

**Found by** an independent model tester of keys and approvals.

**Symptom.** A node that had missed a revocation started first after a restore. The revoked key created another there,
which outlasted the restored revocation.

**Cause.** A key's status depended on its own hash and its primary key, but not on its creators.

**Fix.** A key is revoked if any of its creators is.

**Tests.** `test_keys_that_a_revived_key_has_created_end_with_its_restored_revocation`.

**Cost.** One lookup in memory for each creator.
