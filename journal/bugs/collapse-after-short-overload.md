# A short overload stopped the cluster for minutes

**Found by** an independent model tester.

**Symptom.** Six nodes shared one core, and 192 SDK clients offered twice the peak for 20 s. For the next five minutes,
at 30% of the peak, almost no quote was served.

**Cause.** The SDK answered late event loops with more work. Each client probed three nodes on new connections, and
tested each late probe on another. Quote streams reconnected and repeated their requests after a late pong. Hedges, probe
timeouts and HTTP 429 moved calls to nodes that needed further handshakes. These timed out, and were repeated.

**Fix.** `client/overload.py` detects overload: a probe is late, and no success was prompt since its start. Checks and
connection tests each have a token bucket. Under overload, checks back off, no connection test starts, streams wait 30 s
for a pong, calls prefer connected nodes, and a refused quote waits 5 s instead of failing over.

**Measured** on 6 cores of a busy machine, one run for each row. The share is that of the overload's last 10 s. The peak
is measured with 32 pending quotes, so a share can exceed 100%.

| SDK | Peak, quotes/s | Share served | Time after the overload in which most new quotes took over 3 s |
| --- | ---: | ---: | ---: |
| 0.2.0 | 116 | 0% | All 300 s |
| Failed attempt: only a late *successful* probe shows overload, and streams still reconnect | 94 | 0% | All 60 s |
| Failed attempt: a prompt HTTP 429 ends the overload, although nodes refuse before they queue | 102 | 17% | 120 of 300 s |
| Fixed; 23 quotes ended as `rate_limited` | 118 | 124% | 20 of 300 s |
| Fixed; 294 quotes ended as `rate_limited` | 140 | 83% | 40 of 300 s |

**Tests.** `test_overloaded_nodes_get_fewer_probes_than_calls`, `test_overloaded_nodes_get_no_hedges`,
`test_refused_quote_does_not_visit_every_node_during_overload`, `test_silent_stream_reconnects_later_during_overload`,
`test_probes_of_overloaded_nodes_open_connections_only_within_the_retry_budget`. All use a simulated clock.

**Cost.** While no node is prompt, a call leaves a silent node only after 15 s or more. An outage that delays all probes
looks like overload, and without a prompt call the client notices its end up to 20 s late. In one simulation, a refused
quote therefore took 20 s to move to a free node. Failover times on separate machines were not measured again. Later changes
[shortened these delays](faults-taken-for-overload.md) and [paced the API's handshakes](old-clients-collapse-cluster.md).
