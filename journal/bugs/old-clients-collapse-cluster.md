# SDKs of 0.2.0 could still collapse a cluster

**Found by.** A model, while fixing the [collapse](collapse-after-short-overload.md) in the SDK alone.

**Symptom.** With 192 clients of 0.2.0, 20 s at twice the peak stopped almost all quotes for minutes.

**Cause.** They answer late responses with new connections, and the API started every handshake at once.

**Fix.** `exchange/http/handshake_queue.py`. A connection joins a queue once its first bytes arrive. It starts with a token
(5 a second, up to 64), or in a batch that doubles while a timer of 2 ms fires on time. A client that has disconnected
meanwhile costs no handshake. The gateway's queue was not reused: it closes waiting connections, and silent ones can fill it.

**Measured** with the SDK of 0.2.0, on 6 cores of a busy machine, one run for each row.

| API | Peak, quotes/s | Share served | Time after the overload in which most new quotes took over 3 s |
| --- | ---: | ---: | ---: |
| Failed attempt: one handshake in each iteration of the loop and at least 20 a second; a socket without data skips the limit | 105 | 2% | All 160 s |
| Prototype: one for each punctual timer and at least 5 a second; silent connections also wait | 67 | 129% | 20 of 140 s |
| Fixed; 49 quotes ended as `rate_limited`, and 11 as `unavailable` | 98 | 86% | 40 of 140 s |

**Test.** `tests/exchange/test_handshake_queue.py`, on a simulated clock.

## The first fix locked out the operator

**Found by.** An independent model tester of the clients' fixes.

**Symptom.** While 64 keep-alive connections saturated a node and a script opened 20 connections a second, 49 of 50 health checks
failed, and `operator status` failed after 40 s. With 0.2.0, none failed.

**Cause.** All clients shared one queue, which grew until it outlasted their timeouts. The rate of 5 a second was also measured on
nodes with a sixth of a core, and is needlessly low with a whole one.

**Fix.** Peer addresses take turns, and a new one comes first. The rate is 30 for each second of the loop's CPU time, and at least 5 a
second. The tester's case now has no failed check, and the status takes 2 s. The overload was run again, at load averages of 25 to 110 on 32 cores:

| API | Peak, quotes/s | Share served | Time after the overload in which most new quotes took over 3 s |
| --- | ---: | ---: | ---: |
| The first fix | 124 | 62% | 40 of 140 s |
| Failed attempt: 50 for each CPU second, and the newest connection first | 109 | 43% | All 140 s |
| 50 for each CPU second, and the oldest first | 138 | 70% | 120 of 140 s |
| Failed attempt: 30, with the higher rate chosen at each reading, which about adds both on a shared core | 119 | 36% | 80 of 140 s |
| Fixed: 30, chosen over 2 s; two runs | 66; 55 | 68%; 107% | 80; 20 of 140 s |

The runs are noisy, and the last two had a lower peak, and so a smaller overload. No run had a whole core for each node.

**Test.** `test_health_checks_reach_a_saturated_node` and `test_time_slices_on_a_shared_core_do_not_raise_the_rate`.

**Open.** Before TLS, a node knows a client only by its address. If one address exceeds the rate at a saturated node, an operator behind that
address still waits with it. That case is an expected failure. It is the lesser harm, because without pacing a cluster stops serving everybody.

A later independent model tester found that 60 addresses with one connection a second each also fail 27 to 43 of 50 health checks
from another address, where 0.2.0 served all. Each new address comes first, and 30 a second is half of what that node could serve.

## Pacing only a high rate of arrivals, which was undone

**Attempt.** A leaky bucket counts all arrivals. Below 120 for each CPU second, no connection waits. An arrival counts up to four times
if the loop's iteration took over 40 ms. The tester's case now has 0 failed checks of 50, and all 3,000 connections are served.

**Measured** with the SDK of 0.2.0, at load averages of 20 to 65 on 32 cores. Other processes shared the pinned cores.

| API | Share served, each run | Last slow window after the overload, s |
| --- | --- | --- |
| Failed attempt: 250 more handshakes for each CPU second in iterations of under 100 ms. The collapse persists at 100 | 0% | 140 of 140 |
| Rejected: the same below a mean lag of 50 ms. A paced overload has about that lag | 80% | 80 of 140 |
| Rejected: the leaky bucket without weights. Later episodes ran unpaced at 110 arrivals for each CPU second | 135%, 107% | 100 of 140, 240 of 300 |
| Before this fix | 87%, 66%, 113%, 64%, 110% | 40 of 140, 200 and 240 of 300 |
| With it | 97%, 46%, 85%, 106% | 280 and 40 of 300 |

Before and after, the overload itself was over within 60 s. The later windows are new episodes of 20 to 60 s, whose trigger I did not
identify. So no full run with that SDK met both of the script's limits, before or after. The last two shares of each row are from shortened runs.

With the current SDK, one run served 114% and recovered in 20 s, beside 148% and 0 s without this fix, at a lower peak. Another
served 93% but had slow windows throughout, also before its overload. Neither SDK was measured on an idle machine.

**Why it was undone.** On a nearly idle machine, with a peak of 155 quotes a second, the current SDK's run served 53% and was slow for 240 of 300 s. In four
concurrent runs at a peak of about 60, all passed, but both with the change had new slow episodes after their recovery, and neither without it had one.
In all, the script passed 3 of 5 times with the change, and 5 of 5 without. That is little evidence, and the machine's peak varied by a factor of 2.5,
but a relapse harms every client. So health checks again wait if many addresses connect together.

With the SDK of 0.2.0, that idle run served 20%, and kept a median of 3 to 4 s to its end. It was not repeated without the change.

## Priority for known addresses, which was not landed

**Attempt.** Addresses that the node saw before the overload go first, each at most once a second. The rate stays the same. On the tests' simulated clock:

| Other connections | Prompt checks of 10, before | With it |
| --- | ---: | ---: |
| 200 a second from 200 new addresses | 0 | 10 |
| The same from known addresses | 0 | 0 |
| 500 a second from the check's own address | 0 | 0 |

An overload comes from the market's own clients, whose addresses are known, so the first row is the least likely one. It would also put new clients last, and
a change of order has prolonged a collapse before.

**Why no order can do it.** In the second row, the check is one of 201 addresses that each connect once a second, and nothing before TLS tells them apart. At 30 handshakes
a second, any order serves at most 15% of them. In the third, not even the address differs. A fix needs a higher rate, which caused the relapses above, or a check that
identifies itself before TLS, as on a port of its own.
