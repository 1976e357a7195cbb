# No quotes without the primary while a replica is excluded

**Found by** a review of [the fix](spooled-quote-not-found-after-lost-disk.md) that caused it. It is not fixed, because no fix is safe.

**How it shows.** X is excluded, the primary P fails, and F and X run. Quotes are refused until P returns. Release 0.2.0 spooled them on F and X.

**Why no protocol can issue them.** Suppose that one does. Take two runs that begin with X excluded and a copy of F's disk.

1. P is down, and a buyer gets a quote, which only F and X can store. Then X and the issuing node fail, F restarts with the copy, and P returns.
2. P is down, and no quote is issued. Then X and that node fail, F restarts with its own disk, which equals the copy, and P returns.

Run 1 has one old disk, so the store must tolerate it. P and F have the same disks and get the same messages in both runs. In run 2 they must
recover and list the buyer's quotes, because X may be dead for good, and working without it is the purpose of the exclusion. So they do the same in
run 1: they omit a confirmed quote, and answer `not_found` for it.

One of three properties must therefore go:

| Given up | Consequence |
| --- | --- |
| Right answers | As in 0.2.0: a confirmed quote is absent until X returns, or for good |
| Reads by two replicas after a restart | With one dead machine, any restart ends every listing and lookup of quotes until that machine is replaced |
| Quotes from F and X | A refusal while the primary is down **and** another replica is excluded |

The last needs two simultaneous faults, ends with either, and gives a true answer. Readmitting X first is no way out: that needs P, or P and F
could still recover without X.

**Tests.** `test_excluded_replica_is_not_one_of_the_two_copies` holds the choice, and
`test_spooling_continues_without_the_primary_while_a_replica_is_excluded` shows its cost as an expected failure.
