# A revision lets a modified seller avoid its audit

**Found by** the author of the [fix that caused it](sketch-overstates-audit-budget.md). It is still open.

**How it shows.** A seller publishes a revision and reports little budget before its next pilots. Its audits are then excused. Without the revision, the same report voids its payment.

**Cause.** After a revision, the sketch no longer bounds the seller's patients or budget from below.

**Appends and erasures are fixed.** An append or a large erasure had also dropped the bound. Each segment's remaining rows now give their own, since other segments only add to an audit's effective size.
It uses the latest segment's rho if that is lower, so a clinic that lowered its ceiling before appending stays excused. The cost is that a cheat can weaken the bound with a noisy last segment.
And a clinic that lowers its ceiling and then erases much is no longer excused. By the plans' arithmetic, a ceiling of 7.5 or 8 then leaves some sizes unable to pay, as it can without an erasure. That voids a payment, but [gets no failed report](lowered-ceiling-fails-audit.md).

**Why a revision stays open.** An honest clinic that merges its records into few patients sends the same messages, and really cannot afford the audit. Restoring the bound would void its payments again.
It would not stop the cheat either: each revision starts a generation of pilots, which divides the bound by over three, so a few revisions excuse any table.

**Test.** `test_low_reported_budget_waives_no_audit` is an expected failure with a revision, and passes with an append, an erasure or no change.
