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
