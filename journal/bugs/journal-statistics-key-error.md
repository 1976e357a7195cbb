# Spooling a quote could raise `KeyError`

**Found by** an independent model that read the store, as a possible cause of three `internal_error` answers after an outage.
An independent model tester then showed it with real processes, while a deposed primary rolled back.

**Cause.** `serverStatus` omits its WiredTiger statistics if it cannot take the global lock at once, as MongoDB's source shows.
The wait for the journal assumed that they are always present.

**Fix.** It asks again, until the call's deadline.

**Test.** `test_spooling_waits_while_the_server_omits_its_journal_statistics`, which removes the section from real replies.

**Cost.** None.
