# Copying a node's directory deleted its signing keys' revocations

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a renewal by `exchange init` and a restore, a revoked signing key was valid again.

**Cause.** The node kept the key ring in `keys/`, where the administrator's copy has a file of the same name.

**Fix.** The node keeps a second copy in its data directory, and reads both. The first stays, because release 0.4.0
reads it after a rollback.

**Tests.** `test_revocation_outlasts_a_copy_of_the_provisioned_directory`.

**Cost.** One more file.
