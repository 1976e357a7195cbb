# Two nodes, each cut from another replica, caused repeated elections

**Found by** an independent model tester, which once saw 12 elections in 60 s. We did not repeat that run.

**Cause.** A secondary counted only the nodes that reach it. If one of two nodes was cut from it, the other was a majority,
and deposed the primary that it could not reach. The same then happened the other way round.

**Fix.** Before it acts, a secondary asks the other how many nodes it hears, and uses the larger count.

**Test.** `test_primary_is_replaced_only_if_most_of_all_clients_suspect_it`, without processes.

**Cost.** One request between supervisors before a replacement.
