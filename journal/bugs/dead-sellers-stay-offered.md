# Dead sellers were sold in complete quotes

**Found by** an independent model tester of presence.

**Symptom.** They stayed for 22 s for every four stopped nodes, and without end if their gateway stalled every 12 s, or
if they connected without completing a greeting.

**Cause.** A node watched only four successors. Each outage restarted the grace period, and so did each connection, by
adopting the previous one's report.

**Fix.** A node with a silent successor watches all peers. Only a heartbeat makes the grace period renewable, and an
adopted report keeps its deadline. A gateway that was out for longer than its own timeout grants none.

**Tests.** `tests/exchange/market/test_presence_renewal.py`.

**Cost.** While a node is silent, its four watchers read every heartbeat. After an outage of over 20 s, a disconnected
seller is `offline` until it redials.
