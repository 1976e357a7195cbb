# The tests' proxy sometimes left a cut link open

**Found by** a full test run in which two tests of `test_recovery_partitions.py` timed out while they waited for an exclusion.

**Cause.** The proxy found the process behind a connection by its two ports. Its own connections to the servers have the same
target ports on another address, so the kernel can give them the same source port too. A replica's connection then counted as
a client's, and no cut applied to it. A replica whose link is rejected reconnects until it gets such a connection, and keeps it.
Its peer still heard it, and rightly did not exclude it. The product was right.

In 57 exclusions on real replicas, 23 connections shared their ports with another, and 12 of those counted as a client's.

**Fix.** The lookup also compares the target address. Before, 2 of 60 exclusions left the link open, and afterwards 0 of 80.
No assertion, timeout or workload changed.

**Test.** `test_link_is_rejected_if_another_connection_has_the_same_ports`. Without the fix, about half of its 40 connections pass the cut.

**Cost.** None.
