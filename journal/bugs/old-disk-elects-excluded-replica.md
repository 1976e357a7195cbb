# An old disk elected the excluded replica, and a settled payment was lost

**Found by** an independent model tester of the store.

**How it showed.** Replica Z was partitioned and excluded, and its own configuration still had three voters. Y restarted
from a copy made during an earlier exclusion of Z. A round of two started X and Y, X crashed, and the partition healed.
Y adopted Z's configuration and elected it. A payment, a deposit and a revocation were gone, and `ledger verify` passed.

**Cause.** The round proved that X was complete, and then started Y with whatever configuration its disk had. Only X
could correct that configuration, and Z, which a round of two does not stop, could reach Y first.

**Fix.** Every plan has a *fence*: a configuration above all reported ones in which only the two starters vote, and the
highest term in which any participant has voted. Each starter writes both into `local.system.replset` and
`local.replset.election` and takes a checkpoint, while its server is still on the inspection's private port. Y then
never adopts Z's configuration, and refuses Z its vote. This replaces the forced reconfiguration.

Y does vote before it has caught up, but the only other voter is X, which is proven complete.

| Option | Outcome |
| --- | --- |
| Require both disks to name the same exclusion | The tester's model still loses writes, through [a quarantine](quarantined-disk-elects-excluded-replica.md) |
| Y has no vote until it has caught up | X would be the only voter, and acknowledge writes from one disk |
| Copy X's files to Y | Each recovery would take as long as a full copy, and would spread damaged pages |
| Always require all three | Gives up recovery by two |
| The fence | Built |

**Tests.** `test_disk_from_an_earlier_exclusion_never_elects_the_excluded_replica` uses real processes.
`tests/store/test_recovery_model.py` runs the planner inside `testing/recovery_model.py`, where a replica can stop between
any two steps. Without the fence, the model finds this loss in seven steps.

Larger runs of the model found no violation: 3.1 million states with one election and two reconfigurations or rounds, 5.1 million
with two and one, and 20,000 random paths with up to nine disk faults.

Two clusters in network namespaces went through 113 random episodes while a buyer quoted and paid, with `exclusion_delay_seconds = 4`.
Each had a partition past the exclusion, one bad disk (73 old, 16 empty, 24 overwritten) and a crash during recovery; 26 had a round of two.
All 491 settled payments, 6,651 deposits, 9,734 quotes and 113 revocations survived, and no checked answer was stale. Three replicas voted
at most 18 s after the last restart. That run preceded the last changes to the spool transfer and to the evidence of damage.

**Cost.** From a restart to a serving primary, on an idle set at a load average of 25, alternately with the old code: three replicas took
3.2, 3.1 and 4.1 s against 3.4, 3.2 and 3.2, and two took 3.3, 2.9 and 2.8 s against 3.5, 2.9 and 3.5.
After a round of three, the third replica always starts without a vote, as it did in effect before. Supervisors of
0.2.0 and of this release exchange statuses, but refuse each other's rounds. No stored format changes. The fence writes
two of MongoDB's own collections.
