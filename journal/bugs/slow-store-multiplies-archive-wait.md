# A slow store multiplied the wait for a failed archiver

**Found by** an independent model tester of clients' histories.

**How it showed.** With throttled replicas and no archiver, a deposit waited 25 to 35 s longer, where `archive_wait_seconds` is 5.

**Cause.** Each poll counted as at most 0.25 s, so that an election does not count.

**Fix.** After three consecutive slow polls, each counts as the fastest of the last three. The same run then waited 9.7 s.

**Open.** The first two slow polls and the final check are still extra. Counting those two afterwards gave 8.7 and 9.7 s, and was not kept.

**Test.** `test_slow_store_does_not_multiply_the_wait`, whose second case is an expected failure.

**Cost.** On a slow store, a slow archiver counts as stalled sooner, so more writes are confirmed on a node's copy, and more withdrawals must be repeated.
