# An import refuses a refunded payment whose refund another node has spent

**Found by** an independent model reviewer of imports, with nodes in one process. It is open.

**How it shows.** Without the archive, one node confirms a payment and its refund, and another a write that spends the refund. `restore` on the second node's machine imports that write first,
and so does that node's own start. `import-receipts` then refuses the payment for its funds, and exits with 1. The sellers lack what was not refunded until the operator deposits the difference.

**Cause.** The ledger holds the whole price before it refunds any, and no entry may overdraw an account.

**Why it is open.** No fix was built. Holding only the net price needs journal entries whose sums differ from the receipt's, which the verification and nodes of 0.4.0 would have to accept.
If `restore` imported nothing, a single node's market would depend on its operator again.

**Test.** `test_refunded_payment_is_imported_after_another_node_has_spent_its_refund` is an expected failure.
