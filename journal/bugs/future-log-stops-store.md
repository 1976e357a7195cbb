# A clock that was 400 days ahead stopped the store for good

**Found by** an independent model tester of request histories.

**How it showed.** All three replicas' clocks were 400 days ahead for 8 s. With correct clocks the store stayed down, also
after every process had been restarted.

**Cause.** MongoDB refuses a cluster time that is over a year ahead of its clock, even that of its own log.

**Fix.** The supervisor raises `maxAcceptableLogicalClockDriftSecs` to 68 years. Only the replicas' own certificates can advance
the cluster time without a signature.

**Test.** `test_set_recovers_with_a_log_that_is_over_a_year_ahead`.

**Cost.** The log's timestamps stay ahead until the clock reaches them. The effect on log truncation and snapshot history
was not measured.
