# A seller that replayed its model before the upgrade stays paid

**Open.** 0.4.0 always pays this seller.

**Found by** an independent model tester of the rolling upgrade.

**How it showed.** A node that replays its solo model passed one outcome audit on 0.4.0. After `finalize-upgrade`, another buyer's payment settled, in 2 of 2 runs. Without the earlier audit, it was voided.

**Cause.** A pilot is audited once, and its stored audit is reused. That one had no [challenge](../audit-challenge.md).

**Why it is not fixed.** No code was tried. A second audit costs every audited clinic another 12% of its privacy budget, and one that could barely afford the first cannot pay for it.
Requiring it would void that honest clinic's payments. Requiring it only of those that report enough budget
would not stop a modified node, which [reports less](revision-waives-audit.md). The next generation of its pilots gets a challenge.

**Test.** `test_seller_that_replayed_before_the_finalization_is_not_paid_after_it` is an expected failure.
