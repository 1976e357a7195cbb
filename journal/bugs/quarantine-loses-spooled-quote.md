# A quarantine during recovery lost a spooled quote

**Found by** an independent model that read the store. It was reproduced with real servers, and supervisors that were changed to stop at the critical step.

**How it showed.** A quote was in the spools of Y and Z, and Z came back with an old disk. A round started X and Y. Y's files were intact
but counted as damaged, so Y set them aside. Both crashed before X had imported Y's rows. The next round found the quote nowhere.

**Cause.** The partner removed its spool while the only other copy was in a file that each round discards. Even without the crash, the
partner imported only the others' rows, so a row could be left in one spool.

**Fix.** Before a quarantine, the supervisor stores its exported rows durably in `spool.retained`. Every later round sends them with its
spool, and each starter imports its own rows too. The file is deleted after that import's checkpoint, or when the replica rejoins a
primary, which has then replicated the voters' spools.

Waiting for the source's import was rejected: it needs a new message, so replicas of two releases could not recover together.

**Tests.** `test_partner_keeps_its_spool_if_it_quarantines_intact_files`, and `testing/spool_model.py`, which visits every state of one row through rounds of
three. Without the retention, the model finds the loss. It has no primary and no round of two.

**Cost.** One file write before a quarantine. A starter inserts its own spooled rows again, as duplicates.
With 100,000 spooled rows, an independent model tester measured 100 s from a restart of all replicas to a primary, against 3 s in 0.2.0.
Looking up each page's keys before the insertion gave 74 s in one run on a busy machine, and was not kept.

The same change made one setup read of `tests/store/test_recovery_partitions.py` retry for up to 300 s instead of 12 s, because the pause of
one of two voters can be followed by an election.

A later run had 100,000 rows of 1,500 bytes in each spool, on a busy machine. Of its 160 s, the export took 5, the copy between supervisors 100,
and the import 52. The copy opens one TLS connection for each 256 KB. Sending only the rows that a starter lacks needs new messages and a
new recovery version, so the cost stays. Spools grow that large only during a long time without a primary.
With that many retained rows on each replica, one round gave a primary after 149 s, no step timed out, and the primary had all rows 16 s later.
