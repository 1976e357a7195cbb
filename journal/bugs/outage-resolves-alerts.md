# An outage without a majority resolved other alerts

**Found by** an independent model tester, by reading the rules. `promtool` confirmed it for six of them.

**How it showed.** `LatticeReplicaDown` resolved when a second replica failed. So did the alerts on chunks, disk space, the archive, held payments and failed audits.

**Cause.** A node that cannot check a scrape's key reports only `lattice_store_has_majority`, and Prometheus resolves an alert whose series is absent.

**Fix.** While a node reports no majority, these rules use its last value of the past day. A plain `last_over_time` was rejected, because a retired node's value would fire for that day.

**Test.** `test_outage_without_a_majority_resolves_no_alert`.

**Cost.** An alert that was pending when the outage began can fire during it. Operators must copy the new `alerts.yml`.
