# A completed approval lost its approver

**Found by** an independent model tester of clients' histories.

**How it showed.** The requester repeated a withdrawal while a second key approved it. The request ended as `completed` with `decided_by = null`.

**Cause.** The repeat had read the request while it was pending, got the approver's transfer from the ledger, and logged the completion from its outdated copy.

**Fix.** The entry that ends a request takes a missing `decided_by` from the log's state at that entry's position. That also covers a failure and an expiry.

**Test.** `test_repeat_that_overlaps_the_approval_keeps_its_approver`.

**Cost.** None.
