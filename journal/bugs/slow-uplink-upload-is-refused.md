# Uploads failed above the documented minimum rate

**Found by** an independent model tester of regressions.

**How it showed.** `limit_exceeded` at 40,000 and 70,000 bytes a second. 0.3.0 succeeded.

**Cause.** The minimum applies to each body. The SDK sent two chunks at once, and hedged each after 3 s, because a chunk fits the socket's
buffers and then shows no progress.

**Fix.** The SDK sends one chunk until one is fast, and the first hedge waits for a chunk's time at the minimum rate. If a copy at another
node still makes one attempt too slow, the other continues alone.

**Test.** `test_chunks_arrive_on_a_link_with_the_minimum_rate`.

**Cost.** The first chunk overlaps no other. A lost connection during a client's first chunks is noticed by probes, or after up to 64 s
instead of 2 s. Not timed.
