# After the upgrade from 0.3.0, each node held the root signing key

**Found by** an independent model tester of keys and approvals.

**Symptom.** `rotate-key` accepted a node's `derivation.key` as the root key.

**Cause.** The conversion copied the root key, so that no derived secret would change.

**Fix.** `exchange init` replaces a derivation key that equals the root key, also in a market that release 0.4.0 has
converted. Keeping the derived secrets would need the inner states of HMAC, which no library of ours exposes. While
nodes have different derivation keys, a repeated admission is refused where it would have returned a false secret.

**Tests.** `test_derivation_key_that_is_the_root_key_is_replaced_once`,
`test_repeat_at_a_node_with_another_derivation_key_returns_no_false_secret`.
`test_node_that_has_the_root_keys_loses_them_and_keeps_the_public_key` asserted the equal secret, which is the bug.

**Cost.** After a restore to a time before the change, clinics cannot return the pilots and enrollment ranks that they
received before it.
