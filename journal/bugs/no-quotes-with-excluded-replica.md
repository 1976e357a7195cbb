# No quotes without the primary while a replica is excluded

**Found by** a review of [the fix](spooled-quote-not-found-after-lost-disk.md) that caused it. It is not fixed: each alternative refuses something else, and none was built.

**How it shows.** X is excluded, the primary P fails, and F and X run. Quotes are refused until P returns. Release 0.2.0 spooled them on F and X.

**Why issuing them has a cost.** Suppose that a protocol issues them and refuses nothing else. Take two runs that begin with X excluded and a copy of F's disk.

1. P is down, and a buyer gets a quote, which only F and X can store. Then X and the issuing node fail, F restarts with the copy, and P returns.
2. P is down, and no quote is issued. Then X and that node fail, F restarts with its own disk, which equals the copy, and P returns.

Run 1 has one old disk, so the store must tolerate it. P and F have the same disks and get the same messages in both runs. In run 2 they must
recover and list the buyer's quotes, because X may be dead for good, and working without it is the purpose of the exclusion. So they do the same in
run 1: they omit a confirmed quote, and answer `not_found` for it.

One of three properties must therefore go:

| Given up | Consequence |
| --- | --- |
| Right answers | As in 0.2.0: a confirmed quote is absent until X returns, or for good |
| Reads by two replicas after a restart | With X dead, a restart of F that P did not witness makes listings and lookups of absent IDs fail, until unsold quotes are purged (about two hours) |
| Quotes from F and X | A refusal while the primary is down **and** another replica is excluded |

An independent model tester of the store's fixes showed that the second choice costs only this much: stored quotes stay readable, and a
restart while P stays primary can be told from run 1. It would be a safe fix, with a new state in recovery.

The last needs two simultaneous faults, ends with either, and gives a true answer. Readmitting X first is no way out: that needs P, or P and F
could still recover without X.

A later look at the argument tried to give runs 1 and 2 different evidence instead. It was reasoning only, and nothing was built.

| Evidence that F and X have spooled a quote | Why it fails |
| --- | --- |
| A mark on F, or on X | Run 1 loses F's with its disk, and X is silent |
| The issuing node's disk, or a majority of the nodes' | Nodes may be deleted at any time, and the supervisors recover without them |
| The archive | It is optional, and the supervisors do not read it. With it, P and F would still have to refuse in run 1, which is the second choice |

So the second choice remains the only fix. It changes what two replicas may conclude after a restart, also beside supervisors of release 0.4.0, which do not know the new state.
A mistake there hides a confirmed quote, which is worse than this refusal.

**Tests.** `test_excluded_replica_is_not_one_of_the_two_copies` holds the choice, and
`test_spooling_continues_without_the_primary_while_a_replica_is_excluded` shows its cost as an expected failure.
