# Both secondaries restarted together after their clocks' correction

**Found by** an independent model tester of [the earlier fix](primary-with-early-clock-stops-writes.md), with `libfaketime`.

**How it showed.** After both secondaries' clocks had stepped back by 2 days and were corrected, both servers stopped within 0.5 s, and a recovery round followed. No write was lost.
[Removing the false suspicions](stale-heartbeats-feign-slow-disk.md) left that in 1 of 10 trials, in which writes had stalled since the step.

**Cause.** Each delay began at its own clock's correction, so corrections 3 s apart, or one blocked step, made both end together. Only the server's heartbeats then showed the peer's stop, and those can be stale.

**Fix.** A delay begins once all peers answer. A secondary also waits, for the same 15 s as for a vote, while a peer's supervisor reports another phase than `voting`.
In 22 trials afterwards, the two stops were 2.6 to 3.3 s apart.

A server that has become the primary meanwhile does not wait for that phase, because its late timers can block all writes. It can still stop together with a secondary, and a recovery round of about 3 s follows.
The one trial above was probably such a case.

**Tests.** `test_secondaries_count_their_delays_from_the_correction`, `test_secondary_waits_for_a_restarting_peer_despite_stale_heartbeats`.

**Cost.** A secondary's timers stay late until the other's clock is corrected too, and for up to 15 s more if that peer cannot rejoin.

**Open.** In 6 of those 32 trials, both secondaries stopped acknowledging writes at the step. Five of those stalls ended within about a second of the first correction.
The likely cause is the timed wait of `oplogBatchDelayMillis`, perhaps only under `libfaketime`: with 0 instead of 10, none of 20 trials stalled. That value is not adopted, because the delay [saves processor time](../store-reads.md), and no load or failover test has run without it.
A restart is no remedy: a server whose clock precedes the certificates cannot reconnect, and stopping both [ends the majority](primary-with-early-clock-stops-writes.md#two-stops-that-ended-the-majority).
