# A discarded presence row kept a connected seller offline

**Found by.** An independent model tester of the fixes for damaged rows.

**Symptom.** One bit of a seller's presence row flipped, and the other of two SQLite nodes restarted. That node refused the seller as `offline` for over 130 s.

**Cause.** The store discards a damaged presence row, and its node wrote it only when the seller's report changed.

**Fix.** Each minute, a node writes its 100 oldest rows again.

**Test.** `test_discarded_presence_of_a_connected_seller_is_written_again`.

**Cost.** Up to 100 small writes a minute for each node. The repair takes up to a minute for each 100 sellers of that node.
