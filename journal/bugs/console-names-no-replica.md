# Without a majority, the console named no replica

**Found by** an independent model tester of the console, in a browser.

**How it showed.** With two replicas down, the Cluster page showed only `unavailable`, when the operator most needed their addresses.

**Cause.** Each page read its session and its key from a majority.

**Fix.** If that fails, the first page reads the session from any replica and the key from the node's memory, as `/metrics` does. An operator who can read then sees the
replicas as the node's driver does, and nothing else.

**Test.** `test_only_the_configured_operator_key_sees_the_replicas_without_a_majority`.

**Cost.** During an outage, a key whose revocation that node has not seen can read the replicas' addresses. A new sign-in still needs a majority.
The page was [later limited](metrics-accept-revoked-key.md) to the configured operator key.
