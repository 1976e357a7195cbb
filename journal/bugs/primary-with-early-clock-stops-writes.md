# A primary whose clock preceded its certificates stopped all writes

**Found by** an independent model tester of request histories.

**How it showed.** After the primary's clock stepped back by 2 or 400 days, no deposit was confirmed until it was corrected. Both other replicas were healthy.

**Cause.** That server refused every new connection, since no certificate was valid yet. Open ones carried the heartbeats and the nodes' probes, so nobody suspected it.
Its supervisor noticed the step, but stops the server only if the peers answer, and that needed new connections too.

**Fix.** If no peer answers, the supervisor takes the server's heartbeats as the evidence: it stops the server if both peers vote and are healthy. The script's longest gap was then 0.2 s in one run.
Without the fix, the tester had 22 to 27 s, and one later run 9.8 s.

**Test.** `test_primary_that_opens_no_connection_stops_if_both_peers_vote`.

**Cost.** That replica stays stopped until its clock is corrected. A primary that refuses only new connections for another reason was not tried.

## Two stops that ended the majority

An independent model tester of the fix measured the longest gap between deposits, with real processes and `libfaketime`.

| Case | Cause | Fix | Gap before and after | Test |
| --- | --- | --- | --- | --- |
| Both secondaries' clocks step back by 2 days | The fix above stopped both. Without it they had replicated over their open connections | Only a primary stops in that way | All 24 s until the correction; 0.5 s | `test_secondary_that_opens_no_connection_keeps_running` |
| The primary's clock steps back by 120 s while a peer rejoins | It stopped because both peers answered, although one had no vote. A recovery round followed | It waits up to 15 s for that vote | 5.9 s; 0.7 and 0.8 s | `test_restart_waits_briefly_for_the_vote_of_a_running_peer` |

A secondary that was left running could not be trusted after the correction. As the next primary it sometimes confirmed no write, for over 45 s in one of four trials, and
for over 120 s in the one trial without any of these fixes. A timer that stays late is the likely cause, perhaps only under `libfaketime`. So it restarts once a peer answers again,
3 s later for each index: `test_servers_restart_in_turn_after_an_early_clock_is_corrected`.
A second tester found, with a simulated clock only, that those delays were polling periods, so both secondaries could stop in the same step. They now begin at the correction:
`test_secondaries_count_their_delays_from_the_correction`.

**Cost.** The server's timers stay late during those waits. If all three clocks precede the certificates, writes stop until they are corrected, as without these fixes, and resumed 10 s later in one trial.
