# Every round started two replicas that could not reach each other

**Found by** an independent model tester of the store.

**How it showed.** With the link between replicas 0 and 1 down, a restart of replica 2 stopped the market until the link returned.

**Cause.** The planner always chose the two longest logs.

**Fix.** Only the source has to be complete. Each report now names the supervisors that did not answer, and the partner of a
previous plan that elected no primary. The planner prefers a partner that is reachable, and then one that has not failed.
The second rule covers a firewall that blocks only the database port.

**Tests.** `test_round_starts_two_replicas_that_reach_each_other` and
`test_source_gets_the_other_partner_if_one_cannot_elect_it`. The model tries every partner.

**Cost.** The other partner may have more to copy. An inspection still takes 30 s while a peer is silent.
