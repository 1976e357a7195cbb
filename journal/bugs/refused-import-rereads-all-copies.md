# One refused payment made a node read all of its copies every 5 s

**Found by** an independent model reviewer of the [import at a node's start](forced-recovery-omits-node-copies.md), by reading.

**How it showed.** While a payment lacked its funds, the serving node verified up to 100,000 receipts in each attempt, looked each up in the store, and logged each damaged file again. That lasts until the operator acts.

**Cause.** Each attempt started from the directory.

**Fix.** The node keeps the refused payments and transfers in memory, and repeats only those.

**Test.** `test_copy_is_imported_after_a_forced_recovery_once_it_has_its_funds` now allows one read of the directory instead of two.

**Cost.** The first attempt looks each receipt up once more. Not timed.
