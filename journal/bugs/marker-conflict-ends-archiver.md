# A conflict of a slow marker write ended the archiver

**Found by** an independent model tester who read the archiver. It was shown in one process, not on a cluster.

**How it showed.** With two buyer stores, a slow write of one's marker lost to another archiver's. The archiver then ended with a `KeyError`.

**Cause.** A conflict drops the marker's condition, which the store's next read renews. If the write ended during the read of another store, the next write came before that read.

**Fix.** A marker is written only while it has a condition.

**Test.** `test_archiver_survives_a_conflict_of_a_slow_marker_write`.

**Cost.** None.
