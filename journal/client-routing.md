# Routing around slow nodes

## Problem

At `b372770`, a node that was 400 or 800 ms slow gave quotes a p99 of 5.4 and 17.7 s for as long as it
stayed slow, and a dropped idle connection blocked a call for 150 s. Every waiting call probed its node
twice a second from a thread of its own, which made overload worse.

## Options

| Option | Result |
| --- | --- |
| Rank nodes by the latency of calls | Not built. That latency is mostly queueing and the task's size, and [routing by load](overload.md#bursts) had already lost to cache affinity |
| Hedge every call after a fixed delay | Not built. Under overload every call is late, so it doubles the load |
| Subtract the workers' time, reported in a header | Not built. A cold task's restore looks like a slow link, and a silent node sends no header |
| **One shared readiness probe for each node, judged against a peer's** | Chosen. It skips the workers' queue, and a slow client delays both probes alike |
| TCP keepalive alone for dead connections | Kept only as a second line: it does not run while a request is unacknowledged |
| Threads for blocking calls, and a second transport for asyncio | Not built. A blocked thread cannot be cancelled, so a losing hedge would keep its worker. One dispatcher runs on a background loop |

## What failed

- **Timing a shared probe from when a check joined it** made a peer look fast, so uniformly slow nodes
  were marked slow in turn. The simulated-clock test found it.
- **Comparing with the peers once** left calls at a silent node for over 5 s if the peers were failing
  just then. The comparison now repeats while the probe is outstanding.
- **Dropping all of a loaded client's connections gave a p99 of 23.5 s**, although the test of one dead
  connection passed. Prompt responses on new connections suppressed the probes, and the pools had
  more dead connections than the budget had tokens. A hedge that wins now discards the pool, and
  returns its token if it was quick. The p99 became 1.2 s; the two changes were not timed separately.

## The SDK's cost

Both SDKs called the same three nodes of `b372770`, with 10 sellers and 5 buyers, alternately, in
closed loops of 2 or 5 s on a busy machine. The change from httpx to aiohttp and the shared probes are
separated by the first rows, which had no probes.

| Callers | SDK | CPU ms a quote | Probes a quote | Quotes a second |
| ---: | --- | --- | --- | --- |
| 6 | Old | 4.6, 4.7, 4.5 | 0 | 200, 158, 137 |
| 6 | Blocking | 2.5, 2.5, 2.6 | 0 | 244, 145, 145 |
| 6 | asyncio | 2.3, 2.3, 2.4 | 0 | 257, 139, 171 |
| 512 | Old | 11.8, 8.4, 8.8 | 0.65 to 0.76 | 107, 91, 90 |
| 512 | Blocking | 3.1, 4.4, 4.6 | 0.03 to 0.05 | 370, 169, 134 |
| 512 | asyncio | 2.7, 3.0, 4.2 | 0.03 to 0.06 | 353, 290, 181 |

Hedges added at most 1% of attempts. The remaining 2.3 ms has not been profiled.

## Under a backlog

These followed a [trial at 80% of the peak](fault-testing.md#at-80-of-the-peak). They were measured only
together: no quote on one site failed afterwards.

- Hedges earn a token for 100 successes instead of 20, and wait for twice the mean latency plus its deviations.
- `Retry-After` is the queue's excess over its limit, not its length, and each finished quote wakes the
  oldest refused one. Refused calls had waited 5 s at a time while new ones took their turn.
- The age of a client's oldest quote at a node counts as load, since its own count misses other clients.
- The load bound is relative to the least loaded node. An absolute one ended cache affinity under a backlog.

Dropped connections still had a p99 of 5.2, 5.3 and 8.8 s. Renewing the pool when a probe is late, refunding
every hedge that wins, and 20 tokens instead of 10 together gave 2.6, 3.6 and 4.2 s.

## Dropped connections, again

Calls that started seconds after the drop still took 5 s. By reading, a probe on a dead connection marked its healthy
node as failed for the probe's whole timeout. A late probe now races one on a new connection. If that one wins
clearly, the client discards every pool and repeats its calls. The p99 went from 2.6, 3.6 and 4.2 s to 1.6 s in one
run, which also had the routing by queue delay, and to 1.0, 1.1 and 1.4 s with the quote stream.

`TCP_USER_TIMEOUT` was not built: only Linux has it, and it misses a request that was already acknowledged.

Discarding a pool whenever a probe was late made a stall of the store worse. The client's machine had no idle time and
7,666 sockets in `TIME-WAIT`. Probes now have their own connection, and a late one discards nothing.

## Routing by reported delay

This was [replaced](server-placement.md). The parent of `11a0a091` has it, and its benchmark.

Those rules still let a short loss of capacity leave a lasting backlog. `python -m benchmarks.load.routing`
runs the real dispatchers and worker pools on a virtual clock, with a bounded cache at each node. It reproduced the
fault: at 130 quotes a second, a pause of 2.5 s raised a valuation from 103 to 168 ms and the p99 to 18.9 s. Each client
moved every task to every node, so no cache could hold its share, and the higher cost kept the backlog.

A node now reports its queue's delay in each response. A task moves when the ratio of two delays passes a threshold
that is a hash of the task, so a busy node always sheds the same few. Each cell is a p99 in seconds, with seed 1 at 140 a second.

| Rule, without a cost for preparing a task | A node lost for 12 s | Two of six for 15 s | A pause of 2.5 s |
| --- | ---: | ---: | ---: |
| Base delay 0.5 s, exponents 0.2 to 0.8 | 2.9 | 14.1 | 7.5 |
| Exponents 0.3 to 1.5 | 2.3 | 11.8 | 5.3 |
| That, with a third node from 32 outstanding calls instead of 8 | 2.3 | 11.4 | 4.3 |
| That second rule, with a burst allowance of 2 s instead of 0.5 | 1.5 | 11.5 | 3.8 |
| Base delay 0.15 s, exponents 0.5 to 2 | 1.9 | 11.4 | 4.3 |
| **The last three, with admission at 2.5 s and late refusal at 10 s** | 1.2 | 8.3 | 3.3 |

Since nodes no longer share prepared tasks, a client also prefers the nodes that have served a task. With
seeds 1 and 2, that took the skewed load from 98 and 96 to 91 and 92 ms a quote. Remembering a node that was
chosen during a fault kept calls from returning afterwards, so those are not remembered.

With that cost in the model, and on seeds 11 to 13, the old rules collapse at this rate even without a fault:

| Scenario | Old: p99, s | New: p99, s | New: worker ms |
| --- | --- | --- | --- |
| No fault | 29.8, 29.5, 28.3 | 0.66, 0.61, 0.64 | 102, 100, 103 |
| A node lost | 30.7, 30.4, 30.6 | 2.8, 1.8, 1.9 | 108, 105, 107 |
| Two nodes lost | 31.3, 31.3, 31.1 | 16.4, 12.4, 12.5 | 119, 121, 125 |
| A pause of 2.5 s | 30.4, 29.6, 30.4 | 6.4, 4.2, 5.4 | 110, 105, 109 |
| Skewed buyers, bursts and new tasks | 3.7, 1.8, 2.0 | 1.2, 1.3, 1.0 | 90, 92, 92 |

Two lost nodes leave less capacity than the load, and the p99 is still three to five times the median. Sending a
call's age and queueing by it was not built. The model has no cost for event loops or the store, so it cannot
show a collapse that begins there.

## One stream for each node

With valuations replaced by 15 ms of computation, one machine served 1.4 million quotes an hour. Offered 2.8
million, it served 0.28 million, and the clients' CPU time rose from 4 to 36 ms a quote. Each concurrent quote needed
a connection, so an event loop that fell behind got TLS handshakes as well.

We found no cheap HTTP/2 stack for both sides, and a batch route would wait for its slowest quote. Quotes now share one
WebSocket. Periods of 15 s alternated in one cluster of `5e5d76a`, with real valuations and 2.8 million offered:

| Transport | Thousands served an hour | Refusal p99, s | Nodes, ms a quote | Driver and SDK, ms a quote |
| --- | --- | --- | --- | --- |
| HTTP | 514, 561, 569 | 4.2, 2.8, 2.5 | 14.8, 13.5, 14.6 | 20.4, 18.9, 20.0 |
| **Stream** | 839, 891, 767 | 0.09, 0.16, 0.25 | 7.0, 7.5, 8.6 | 7.9, 8.5, 9.6 |

An HTTP period probably had to open most of its connections again, so this is the onset of an overload and not its steady state.
