# Renewing a certificate replaced the market's keys

**Found by** an independent model tester of the operator's tools.

**How it showed.** `exchange init` for an existing node, where `keys/` was absent, exited with 0 and overwrote the node's authority and
signing key. Separately, a node that `cluster up --nodes 2` added lacked the market's `buyer_stores`.

**Cause.** Provisioning did not look at the existing nodes. It generated any absent key, and gave a new node the defaults.

**Fix.** If a node exists, all four key files must exist, and equal that node's copies, before anything is written. An added node
takes the market-wide settings from the first one. Both rules hold for `exchange init` and `cluster up`.

**Test.** `tests/cli/test_exchange_init.py`.

**Cost.** Deleting `keys/operator-api-key` no longer generates a new key, which the existing nodes would not have accepted.
