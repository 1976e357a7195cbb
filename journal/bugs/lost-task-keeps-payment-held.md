# A payment whose task was lost stayed held

**Found by** an independent model tester of the operator's tools.

**How it showed.** After a restore, a buyer paid a quote whose task the backup lacked. Its funds stayed in escrow.

**Cause.** Each attempt to settle failed with `not_found`, and the sweep repeated it until the hold expired.

**Fix.** After `not_found`, the node confirms that the task is absent, and voids the payment with `task_lost`.

**Test.** `test_payment_whose_task_was_lost_is_voided`.

**Cost.** `void_reason` has a new value. Other payments make no further read.
