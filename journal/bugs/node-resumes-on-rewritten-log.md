# A node resumed after a forced recovery, and missed a revocation

**Found by** an independent model tester of request histories.

**How it showed.** A forced recovery lost two entries of the directory's log. A node that was not restarted refused requests
only until the operator had made two new changes. It then skipped both, and gave quotes to a revoked key.

**Cause.** The log's follower compared only the last key.

**Fix.** After it has seen a shorter log, or has not read the log for 2 s, it also compares its last document with the store's.
A recovery or a restore takes longer than that. Remembering the refusal alone would miss a node that was paused or cut off
meanwhile, and comparing on every call would add a read to each quote.

A catalogue row that a later one has deleted cannot be compared. That case has [its own fix](node-resumes-on-lost-catalogue.md).

**Test.** `test_follower_refuses_a_log_that_lost_its_end_and_grew_again`.

**Cost.** One more read for each log on the first request after 2 idle seconds.
