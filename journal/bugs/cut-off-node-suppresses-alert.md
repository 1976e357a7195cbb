# One node without a majority suppressed `LatticeArchiveLagging`

**Found by** an independent model tester of the fixes to nodes, with Prometheus and a partition.

**How it showed.** One of two nodes was cut off from the replicas, and the archiver was then killed. The rule of 0.4.0 fired, and the new one did not.

**Cause.** [An earlier fix](outage-resolves-alerts.md) aggregated that node's last value with the other nodes' current ones, so its old lag was the minimum.
In the four other rules of a whole market, its old value could prolong an alert that the other nodes had resolved.

**Fix.** Last values count only if no node reports the gauge. The rule then takes the worst of them, so that an old good value resolves nothing.

**Test.** `test_current_values_override_those_of_a_node_without_a_majority`.

**Cost.** When the last node loses its majority, the bad value of a node that lost it earlier that day fires the alert again.
