# An interrupted restore served without its receipts' payments

**Found by** an independent model tester of the recovery tools.

**How it showed.** `restore` was killed while it imported 20 receipts. A node then reported a balance without 19 settled payments, and confirmed its
withdrawal.

**Cause.** The migrations and the import need a usable ledger, so the head row is loaded before them. The row that marks the restore as unfinished was
read only by a repeated restore.

**Fix.** A node waits for that row and for the head before it opens its ports or starts any background work. `verify` reports the row.

Keeping `is_restoring` in the head until the end would also stop nodes of 0.4.0. It was rejected, because every migration and ledger command would
need a way around that check.

**Test.** `test_node_starts_only_after_the_last_step_of_a_restore`.

**Cost.** Two reads at a node's start, which need no primary; not timed. No format changes.
