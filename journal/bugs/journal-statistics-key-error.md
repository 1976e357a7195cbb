# Spooling a quote could raise `KeyError`

**Found by** an independent model that read the store, as a possible cause of three `internal_error` answers after an outage.
An independent model tester then showed it with real processes, while a deposed primary rolled back.

**Cause.** `serverStatus` omits its WiredTiger statistics if it cannot take the global lock at once, as MongoDB's source shows.
The wait for the journal assumed that they are always present.

**Fix.** It asks again, until the call's deadline.

**Test.** `test_spooling_waits_while_the_server_omits_its_journal_statistics`, which removes the section from real replies.

**Cost.** None.

**Rerun.** Three nodes on one core and three replicas served 80% of their peak of 112 to 121 quotes a second. Two replicas were
paused for 25 s four times, and killed once. None of 57,711 quotes ended as `internal_error`, and the nodes logged no error. Each time, the
median latency was back under 1.1 s within about 75 s. Six quotes were `rate_limited`. After one outage, 15 were `seller_unavailable`
although their seller ran. Their reason was not recorded, and it did not recur.
