# The SDK took some faults for overload

**Found by.** An independent model tester of the SDK's fixes.

**Symptom.** With three of six nodes paused, or after a link outage of 3 s, calls waited 15 to 24 s, and once 48 s.
0.2.0 took 1 to 7 s. An upload stayed on a slow node for 29 s instead of 1 to 4. One that outlasted the call's
deadline got no retry.

**Cause.** Overload is inferred from one node and two peers, and suppresses connection tests and hedges. An
advancing upload starts no probe, and does not extend the call's deadline.

**Fix.**

- If a node and two peers are silent for 1 s, the check probes further peers, tripling their number each second.
- A short outage cannot be told from an overload while it lasts. So the limit on the delay between checks starts at 1 s
  and doubles with each check, instead of starting at 20 s.
- An advancing upload compares its node with one peer, without changing their health. If the node is late twice while the
  peer is prompt, the uplink is not the bottleneck, and the peer gets one copy.
- The call's deadline counts from the first attempt's last chunk. Retries do not extend it, so an upload that is always
  reset still ends.

**Test.** `tests/client/test_failover_delays.py`, on a simulated clock.

**Cost.** At the start of an overload, a client sends a few more probes. An upload sends two probes a second. It stays on a
node whose probes time out, because its own traffic can cause that.
