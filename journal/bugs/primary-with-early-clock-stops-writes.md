# A primary whose clock preceded its certificates stopped all writes

**Found by** an independent model tester of request histories.

**How it showed.** After the primary's clock stepped back by 2 or 400 days, no deposit was confirmed until it was corrected. Both other replicas were healthy.

**Cause.** That server refused every new connection, since no certificate was valid yet. Open ones carried the heartbeats and the nodes' probes, so nobody suspected it.
Its supervisor noticed the step, but stops the server only if the peers answer, and that needed new connections too.

**Fix.** If no peer answers, the supervisor takes the server's heartbeats as the evidence: it stops the server if both peers vote and are healthy. The script's longest gap was then 0.2 s in one run.
Without the fix, the tester had 22 to 27 s, and one later run 9.8 s.

**Test.** `test_primary_that_opens_no_connection_stops_if_both_peers_vote`.

**Cost.** That replica, also a secondary, stays stopped until its clock is corrected. A primary that refuses only new connections for another reason was not tried.
