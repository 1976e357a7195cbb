# `node-keys` listed a stolen node's revoked key as active

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `revoke-key` and `replace-root-key`, the list had the key as `active` for as long as the stolen node's last heartbeat was stored. Its signatures were refused.

**Cause.** The list took the key of every heartbeat for active, and the revocation was in the former root's ring.

**Fix.** Once the root has been replaced, a key that the current ring lacks is omitted, like the former root's other keys.

**Test.** `test_key_of_a_replaced_root_is_not_listed_as_active`.

**Cost.** None.
