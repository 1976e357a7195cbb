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

**Test.** None. A test may not assert on time, and no step is known that a test could count.
