# `exchange init` ignored a changed operator key or replica address

**Found by.** An independent model tester of the operator's tools.

**Symptom.** A renewal exited with 0 and kept the old key hash and addresses, but an added node took the new ones. The nodes then accepted different operator keys.

**Cause.** A renewal keeps the node's settings, and nothing compared them with the inputs.

**Fix.** It refuses, and names both files. Either may be the outdated one, so taking the input could bring back a replaced key or a dead address.
The deployment guide now says how to replace the operator's key.

An independent model tester of this fix left the key file empty. The refusal then printed the hash of the empty string, and a node with it took a
request without a key for the operator's. A key file now needs 32 characters, and an empty bearer token is no key (`test_empty_operator_key_is_refused`).

**Tests.** `test_changed_operator_key_is_refused_until_the_nodes_have_it`, `test_renewal_with_other_replica_addresses_is_refused`.

**Cost.** After a replica's replacement, the provisioning directory's node files must be corrected before a renewal.
