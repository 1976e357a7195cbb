# A lowered ceiling got an unmodified clinic a failed report

**Found by** the author of [the bound after erasures](revision-waives-audit.md), from the plans' arithmetic. An independent model tester of that fix reproduced it in a test, with and without an erasure.

**How it showed.** A clinic lowered its ceiling, and could no longer pay for the audit that its sketch implied. The exchange sent it no request, and stored a failed report for the operator to review.

**Cause.** A reported budget that is too small had the verdict of a refusal. The bound after erasures extended that to clinics which an erasure had excused.

**Fix.** Such a budget has its own verdict, with no report. A seller that refuses an audit which its reported budget pays for still gets one. The verdict is stored as a refusal, so nodes of 0.4.0 read it, but one that reaches the verdict itself still writes the report.

**What stays.** The payment is voided, and only the sketch is sold until the clinic reports more budget or appends. A modified node can send the same heartbeats, so settling the payment would let any seller waive its audits.
Undoing the bound after erasures would reopen that, and would not help a clinic without an erasure.
Running the audit anyway would exceed the new ceiling. Withholding the pilots at the lower heartbeat would let a reported budget set a price, and would still void the quotes that are open.
The expected failure is `test_quote_after_a_lowered_ceiling_is_settled`. [Three other paths to a report](stale-budget-fails-audit.md) were closed later.

**Test.** `test_lowered_ceiling_withholds_pilots_without_a_failed_report`. `test_audit_that_exceeds_a_lowered_ceiling_is_planned_again` had asserted the report, and now asserts that there is none.

**Cost.** The operator gets no report of a seller that understates its budget, as it gets none of one that withdraws its approval. Neither is paid.
