# The upgrade took a delisted clinic's sketch budget

**Found by** an independent model tester of the operator's tools.

**How it showed.** On 0.1.0, an erasure retires the listing until the next `commit`. A clinic that upgraded in between had rho 0.098 left
for sketches before the upgrade and none after it, and could not list again.

**Cause.** The sketch's share of the ceiling fell from 33% to 22%, also for batches that had spent under the old share.

**Fix.** The migration records each batch that was sketched and is not listed. It keeps 0.1.0's shares of 33%, 52% and 15%. They sum to the same
ceiling, so the guarantee is unchanged.

**Test.** `tests/seller/test_upgrade_budget.py`.

**Cost.** Such a batch does not get the larger share for pilots. A directory that 0.2.0 has already converted has no such record, and
needs a higher `ceiling`.
