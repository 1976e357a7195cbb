# The seller authority could certify a node

**Found by** an independent model tester of keys and approvals.

**Symptom.** A certificate with `OU=seller, OU=exchange`, signed with the key that every node holds, was served as a
peer node, also after both roots were replaced.

**Cause.** The name constraint limits only the start of a subject, and the gateway read the last of repeated attributes.

**Fix.** `get_peer_identity`, which the gateways and the replicas' supervisors share, accepts only the three attributes
that the product writes, in their order. The role is thus the one that the issuer's constraint has checked. Any other
subject is anonymous.

**Tests.** `test_subject_that_only_starts_as_a_sellers_has_no_role`.

**Cost.** None.
