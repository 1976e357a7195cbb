# One flipped bit lost a settled payment

**Found by** an independent model tester of recovery, first in a bounded model and then with real processes.

**How it showed.** Z was partitioned and excluded. Y's server aborted twice on a damaged page. The next round of two
relied on Y's record of the exclusion, and Y then quarantined its files and started empty. X crashed, the partition
healed, and the empty Y elected Z.

**Cause.** An empty server accepts the configuration of whichever peer reaches it first, and votes in it.

**Fix.** The [fence](old-disk-elects-excluded-replica.md) is stored after the quarantine, so an empty starter too has the
new configuration before a peer can connect. Refusing the quarantine was not tried: two replicas could then never
recover from a damaged page.

**Test.** `test_quarantined_disk_never_elects_the_excluded_replica`.

**Cost.** An empty starter launches its server once more.
