# One node's clock voided the market's holds, and a second step purged early

**Found by** an independent model that read [the fix of the purge](one-clock-purges-open-quotes.md). Both were reproduced in one
process with a replaced clock, and not on a cluster.

**How it showed.** A node whose clock had stepped three hours ahead voided a hold of ten minutes that another node had just
placed. Separately, a step of 12 days was followed at once if it came six hours after a harmless one of two minutes.

**Cause.** The sweep and `SettlePayment` voided by one clock. `PurgeClock` timed the first step, and then accepted whichever offset it saw.

**Fix.** Each step of the offset starts its own six hours. A node voids an expired hold only if the purge's clock agrees, or if it has
itself seen the hold for its whole duration on the monotonic clock. Without that second condition, a suspended machine or
a primary whose clock is behind would keep funds held for hours.

Settling the hold in that case was rejected: the node cannot tell which clock is right, and an expired hold must never settle.

**Tests.** `test_node_whose_clock_steps_ahead_voids_no_current_hold`, `test_hold_expires_after_its_duration_while_the_clocks_disagree` and
`test_purge_clock_confirms_a_second_step_separately`.

**Cost.** One command and one more transaction when a settlement meets an expired hold. While the clocks disagree, a stalled hold can last
twice its duration. As for the purge, a node that starts with a wrong clock on SQLite [had no second clock to ask](wrong-clock-at-start-purges.md).

## The stepped node kept the sweep

**Found by** an independent model tester of the store's fixes, on a cluster.

**How it showed.** The node with the sweep's lease stepped 15 minutes ahead. No node resumed a held payment, and that node voided it
after its whole duration.

**Cause.** It could neither settle the payment nor confirm its expiry, but it kept the lease.

**Fix.** A sweep that meets such a payment releases the lease, and its node does not compete for 3 s.

**Test.** `test_payment_is_resumed_although_the_sweeping_nodes_clock_is_ahead`.

**Cost.** While a single node has such a payment, it sweeps every 3.5 s instead of every second.

## A slow clock's holds expired at once

**Found by** an independent model tester of request histories, on a cluster.

**How it showed.** A node whose clock was over `hold_seconds` behind held payments that a healthy node voided after 3 s.

**Cause.** The expiry is the holding node's time plus the duration, and both of the sweeper's clocks agreed that it had passed.

**First fix.** A hold is no older than the node's last sweep that did not find it, so it was not voided before its duration had passed since then.
A second model tester showed that this failed on a cluster. The sweep recorded that time only while a payment had stalled, and the unit test had recorded it directly.
Where the bound did apply, no healthy node could settle the payment, so it stayed held after its holder crashed.

**Fix.** Every sweep records the time. If it is over a minute after the hold's `created_at`, the node moves the deadline by that lag, for settling as for voiding.
A smaller lag may be a slow commit. The bound is the earlier one by the wall and the monotonic clock, so neither a suspension nor a step back extends it.

**Rejected.** The holder could add its lag behind the primary's clock. SQLite has no such clock, and a primary that is ahead would then extend every hold.

**Tests.** `test_sweep_resumes_the_hold_of_a_node_whose_clock_is_behind`, `test_hold_of_a_node_whose_clock_is_behind_lasts_its_duration` and
`test_slow_commit_of_a_hold_does_not_extend_it`.

**Cost.** Such a settlement takes one more transaction.

## A node without an earlier sweep still voided them

**Found by** the model that wrote the previous fix, and reproduced on a cluster, with one node's clock replaced.

**How it showed.** A node whose clock was three hours behind held a payment, and restarted with the right clock. Its first sweep voided the payment as `hold_expired`.

**Cause.** Without an earlier sweep, that hold looks like one that expired during an outage.

**Fix.** The holder stores its lag behind [the store's clock](slow-clock-purges-own-quotes.md) in the payment. Any node moves the deadline by that lag, less its own.
The replicas' median replaces the primary's clock that was rejected above, and no hold is dated after the sweep that first found it.

**Rejected.** A first sweep could wait for each hold's whole duration. Escrow that really expired during an outage would then return ten minutes late.

**Tests.** `test_first_sweep_keeps_the_hold_of_a_node_whose_clock_is_behind`, `test_node_without_a_sweep_applies_the_clock_lag_of_a_hold` and
`test_store_clock_that_was_ahead_does_not_extend_an_observed_hold`.

**Cost.** A payment's row has one more field, `clock_lag_seconds`, which is 0 if absent. A lag of up to a minute still shortens a hold.
`test_clock_lag_under_a_minute_does_not_shorten_a_hold` is an expected failure.
