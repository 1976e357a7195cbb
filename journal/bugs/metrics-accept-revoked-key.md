# A revoked key could read the metrics of a node without a majority

**Found by** an independent model reviewer of the documents, as a [contradiction](../contradictory-promises.md).

**How it showed.** A node that was cut off from the store served all its metrics to the keys that it remembered, although one may have been revoked since.
So did any node whose store took over 1 s. The console's outage page showed such keys the replicas' addresses.

**Cause.** It was deliberate: the alert for a lost majority reads a metric, so the scrape had to succeed.

**Fix.** That alert needs one bit, which `/ready` gives to everybody. If the key cannot be checked and the store has no majority, the response has only
`lattice_store_has_majority`, and is the same for a valid, a revoked and an invented key. A slow store delays the scrape. The outage page accepts only the configured operator key,
which no entry of the store revokes.

HTTP 503 with a second, public scrape target was rejected: an installed configuration would lose its critical alert at the upgrade.

**Tests.** `test_only_the_configured_operator_key_sees_the_replicas_without_a_majority`. `test_each_alert_fires_and_ends_and_a_follower_misses_no_event` still fires the alert with a named key.

**Cost.** A node's other series have a gap during its outage. The certificate's rule therefore reads the last value of an hour, and fires for that long after a node's removal.
The outage page still reads its session from any replica, which may have missed a sign-out.
