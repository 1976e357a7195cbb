# The SDK takes some faults for overload

**Found by.** An independent model tester of the SDK's fixes.

**Symptom.** With three of six nodes paused, or after a link outage of 3 s, calls waited 15 to 24 s, and once 48 s.
0.2.0 took 1 to 7 s. An upload stayed on a slow node for 29 s instead of 1 to 4. One that outlasted the call's
deadline got no retry.

**Cause.** Overload is inferred from one node and two peers, and suppresses connection tests and hedges. An
advancing upload starts no probe, and does not extend the call's deadline.

**Fix.** Not attempted yet. The first three come from the fixes of the collapse and of the duplicated upload, which
stay because those bugs stopped all work. Probing the remaining nodes before confirming overload should end the
first.

**Test.** Expected failures in `tests/client/test_failover_delays.py`.

**Cost.** None yet.
