# A seller that restarted with its gateway kept its old restrictions

**Found by** an independent model tester of request histories.

**Symptom.** A seller and its gateway were killed and restarted. `approve --all-buyers` then exited with 0, but quotes said
`buyer_not_approved` for 15.0 and 16.3 s in two trials, and then `offline` for under half a second.

**Cause.** The killed gateway's report stays valid for 5 presence timeouts. Its `instance_id` differs from the restarted seller's,
so `_merge_reports` and `_track_second_node` intersect both policies, which can only restrict the seller. When the report expires,
the gateway closes the connection to force a new `Hello`.

**Attempts.** Three variants ignored the other process's report in both functions. Each passed the first test below and failed
the second by approving an excluded buyer, so none was kept.

| The report is ignored if | Why that is unsafe |
| --- | --- |
| Its consent is older | A restored copy continues above the stored `sequence_number`, so a newer heartbeat does not show that the original has stopped |
| Its gateway has not reported the new process | A killed gateway never does, although the original may be running and failing over |
| It is from an earlier run of the same gateway | That shows that the connection has closed, but not that the seller's process has ended |

A fix needs evidence from the seller that its previous process has ended. A stored `instance_id` is none, because a copy of the
data directory contains it too. Binding it to the host and the directory's lock would change the handshake and must also handle
cloned machines; that was not tried.

**Tests.** `test_copy_cannot_override_the_original_while_its_gateway_restarts` passes, and any fix must keep it passing.

**Later.** The delay remains, but quotes now state it as `policy_unconfirmed`, and `test_approval_applies_after_a_seller_restarts_with_its_gateway` asserts that.
See [Stating doubt](../unconfirmed-sellers.md).

## The lock as evidence

**Fix.** The `instance_id` is now a digest of the boot ID and of the device and inode of `node.lock`, followed by the monotonic time at which the process held that lock. A later holder of the same
lock shows that the earlier one has ended, so its report is superseded. A copy has another inode or another kernel. The ID stays an opaque string to a gateway of 0.4.0.

A clone of a running machine does keep all three. So a report stays valid once its own gateway has seen the other process, which is the second attempt above, now as a further condition.
Keeping one ID across restarts was rejected: the new connection would adopt the old heartbeat, and be offered before its greeting.

With real processes, two trials each, the approval applied 0.1 s after `approve` returned, against 0.2 and 8.9 s. In the first of the latter, the old report had already lapsed.

**Tests.** `test_approval_applies_at_once_after_a_restart_with_the_gateway`, `test_restriction_holds_beside_a_clone_that_has_the_same_lock` and `test_copied_or_replaced_lock_file_has_another_id`.

**Cost.** The exchange can tell a restart from a reboot. If a running machine is cloned, the clone's node restarts and the original's gateway is killed, the original's restriction lapses until it has reconnected.

**Open.** After a reboot the seller looks like a cloned disk, so the delay remains: `test_approval_applies_at_once_after_a_reboot_with_the_gateway` is an expected failure.
