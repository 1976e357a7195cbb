# A crash lost quotes that were on two disks

**Found by** an independent model tester of the store.

**How it showed.** With the primary paused, two quotes were spooled and returned. After all replicas were killed and
restarted with intact disks, both were `not_found`.

**Cause.** The first insertion created the spool collection. MongoDB journals its rows, but its catalog entry is durable
only with the next checkpoint, up to 60 s later. Crash recovery drops a table that the catalog lacks.

**Fix.** The supervisor creates the spool and forces a checkpoint before it [lets nodes use the server](old-disk-in-read-quorum.md).
The only other unreplicated collection holds health reports, which expire after 2 s. The creation of a replicated
collection is in the log.

**Test.** `test_first_spooled_documents_survive_a_crash_of_all_replicas`.

**Cost.** One checkpoint at each start of a server.
