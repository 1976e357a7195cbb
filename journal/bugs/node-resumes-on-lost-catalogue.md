# A node resumed after a forced recovery with an outdated catalogue

**Found by** a review of [the earlier fix](node-resumes-on-rewritten-log.md). It was reproduced in one process, by
putting an older copy of a SQLite store back under a running ledger.

**How it showed.** Once the catalogue had a key above the node's last one again, the node kept commitments that the store had
lost, and skipped the changes below that key.

**Cause.** The follower compared the value of its last document. That left three gaps:

- A catalogue row is deleted by the seller's next change, so an absent row counted as intact.
- A seller that repeats a lost change can write an equal value at the same key, after a different history.
- A read that outlasted the recovery was applied without a comparison.

**Fix.** A catalogue row holds the hash of its journal entry, which is never deleted and covers all earlier entries. The follower
compares that. In the other logs, an absent document is a loss, and the revision must be equal too. The comparison also follows a slow read.

Remembering that the log was once shorter would miss a node that was paused or cut off meanwhile. Reading the journal
entry after each catalogue read would add a round trip, and could itself straddle a recovery.

**Tests.** `tests/ledger/test_catalogue_rollback.py`, `test_follower_refuses_a_sparse_log_that_lost_its_end_and_grew_again` and
`test_follower_refuses_an_equal_last_value_after_a_lost_document`.

**Cost.** About 80 bytes in each catalogue row. A row of an earlier release has no hash, so until the next change only its seller, commitment and
reason are compared with the journal. A restore gives new revisions, so a node needs the documented restart even if nothing was lost.
