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

**Cost.** At a saturated node, new connections wait, also the operator's. A client that opens a connection for each request
gets 5 a second there.
