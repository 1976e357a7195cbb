# Payments resume late after a lost primary

**Found by** the project's own full fault runs of release 0.4.0. It is not fixed.

**How it showed.** With overlapping faults, settlement resumed 2.8 to 21 s after a loss of the primary. The target for a single fault is 5 s.

**Cause.** Not established. The figure starts at the last settlement before the loss, so it also counts the workload's own pauses of settlement.

**Attempt.** The one known long wait of a failover, that [for a silent source](writes-stall-on-silent-holder.md), was ended, and
`python -m testing.faults.full_run --seed 6 --seconds 300` was repeated once. It had three shared cores, at load averages of 48 to 117 on 32, and found no violation.

| Fault | Near a pause of settlement | Any payment settles, s | A new one, s |
| --- | --- | ---: | ---: |
| The primary is killed | Yes | 2.0 | 3.0 |
| It is cut from the nodes | No | 4.9 | 7.1 |
| It restarts with an empty disk | Yes | 8.4 | 10.7 |
| Its site is lost | Yes | 9.1 | 9.1 |

Four losses do not show that the 21 s are gone, and for new payments three of them still miss the target. Shorter timeouts were not tried: on a busy machine they replace healthy primaries.

**What the figure measures.** It mostly follows the workload. Two more runs of the overlapping faults (seeds 6 and 7, the second with only the harshest faults of the store) shared three cores.
The first settled 199 payments in 7 minutes and refused 735 as `quote_outdated`, so seconds pass between settlements without any fault. The report now has `before_loss`.

| Fault | Before the loss, s | A new payment, s after it | A deposit, s after it |
| --- | ---: | ---: | ---: |
| The primary is isolated, 21 s after an outage of all replicas and nodes | 36.2 | 16.7 | 3.3 |
| It is killed, near a pause of settlement | 1.1 | 19.6 | 4.0 |
| It is cut from the nodes, and a node is killed | 9.6 | 11.5 | 4.9 |
| It is paused, twice | 5.0; 29.0 | 15.9; 17.6 | 1.8; 3.2 |

With a payable quote every 0.4 s instead, through the SDK and three nodes on the same cores, all 336 payments of 12 losses settled:

| The primary, three trials each | A new payment, s after the loss | The slowest payment, s |
| --- | ---: | ---: |
| Killed | 0.7 to 0.9 | 3.3 |
| Killed with a node | 0.6 to 0.8 | 1.2 |
| Paused | 2.3 to 2.7 | 4.6 |
| Paused, and a node killed | 2.1 to 2.7 | 2.7 |

That is no proof for overlapping faults under load, so the known issue stays.

**Gaps of 40 and 55 s in all writes,** which a tester had seen, did not recur. The longest of these two runs was 31 s, of which the store lacked a majority for 25. Each run's three longest contained such an outage.
Deposits resumed 2.2 to 4.3 s after a partition of the majority, 9.3 s after a restart of two replicas, and 11 to 21 s after faults that also restart all nodes. In the one case that was traced, the nodes took 15 s to start on the shared cores.

**Test.** None. A test may not assert on time, and no step is known that a test could count.
