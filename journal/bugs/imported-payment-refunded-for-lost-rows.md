# An imported payment was refunded for rows that the restore had lost

**Found by** an independent model tester of the operator's tools.

**How it showed.** A task's chunks were only on nodes' disks, which were lost with the store. The imported payment's builds failed, and its seller
lost 74,000 released cents, although the buyer had the model.

**Cause.** The import saw the chunks' locations, and so planned another delivery. Five failed builds refund in full.

**Fix.** If the fifth build of an imported payment fails with `not_found`, the payment ends like one that was imported without its task: no refund,
and credit for a free repurchase. Other failures still refund. The import cannot decide this, because it does not see the nodes' disks.

**Test.** `test_lost_rows_of_an_imported_payment_cause_no_refund`.

**Cost.** No format changes. A node of 0.4.0 still refunds such a payment.
