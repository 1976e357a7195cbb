# The SDK stayed on a node with internal errors, and hid a used-up quota

**Found by** an independent model tester of the clients.

**How it showed.** Each task that was placed on a node that answered `internal_error` failed at every repetition. With one dead node,
`tasks_per_day` was reported as `unavailable` after 30 s.

**Cause.** `internal_error` ended the call before its node was degraded. The end of a round read only the last failure.

**Fix.** That node is degraded and the others are tried once. A round ends with its final failure, if it has one.

**Test.** `test_node_with_an_internal_error_is_left` and `test_dead_node_does_not_hide_a_used_up_quota`.

**Cost.** A request that fails on every node is sent to each once.
