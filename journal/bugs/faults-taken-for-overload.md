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
- The time in which an upload advances postpones the call's deadlines, until three transfers of over 1 s have failed. So an upload
  that is always reset still ends. At first only the first attempt counted; an independent model tester of the clients' fixes
  showed that one early reset then cost a long upload its retry.

**Test.** `tests/client/test_failover_delays.py`, on a simulated clock.

**Cost.** At the start of an overload, a client sends a few more probes. An upload sends two probes a second. It stays on a
node whose probes time out, because its own traffic can cause that.

**Open.** The same tester showed that the probes measure latency, not bandwidth. On a full uplink with fair queueing, an upload to a node
0.3 s away was sent twice (79 s instead of 40). Another stayed on a prompt node that was limited to 300 kB/s (55 s instead of 5). Both
gave the right task. Only a second transfer can measure the other link, and that is the duplicate to avoid. So the client now remembers a copy
that has lost, and makes no other for that node in 10 minutes: five chunks take 6 transfers instead of 10 (`test_only_the_first_chunk_for_a_distant_node_is_copied`). The first copy remains.
`test_upload_is_copied_only_if_another_link_has_more_bandwidth` is an expected failure.
