# A change of approvals or of the ceiling failed an honest clinic's outcome audit

**Found by** an independent model tester of the exchange. The lowered ceiling was found by following each refusal code.

**Symptom.** A clinic ran `approve --purpose training` while an outcome pilot trained. It got a failed report, and its pilots
could stay withheld after it approved them again: a price of 164,000 cents became `no_gain`.

**Cause.** A node refuses as soon as its database changes, and its heartbeat follows. The exchange discarded the refusal's code,
and judged by the earlier heartbeat. Likewise it planned a pilot for the budget before a lowered ceiling, and took
`budget_exceeded` for a declined audit, although the clinic could afford a smaller pilot.

**Fix.** `not_approved` stalls the pilot, as silence does. The payment is voided as `purpose_not_approved`, and the pilot resumes
in the same session once the clinic approves again. After any other refusal to start, the exchange waits up to 5 s for another budget
and plans again. The audit is declined at the second refusal with an unchanged budget, or at the eighth attempt. A refusal after
the first round declines it at once: the first version retried that too, which an existing test showed to cost a needless pilot.

**Rejected.** Believing the code and ending the pilot: a seller that always answers `not_approved` would keep its pilots on sale.
Waiting for the policy's heartbeat: an approval that is withdrawn and given again between two heartbeats never appears in one.

**Other codes.** `paused` and `unavailable` were already retried. `unknown_pilot`, `conflict` and `unknown_commitment` already started a new attempt.

**Tests.** `test_approval_that_ends_during_an_audit_fails_no_audit`, `test_claim_of_a_withdrawn_approval_only_postpones_a_failure`
and `test_audit_that_exceeds_a_lowered_ceiling_is_planned_again`.

**Cost.** A refused audit voids its payment up to 5 s later. A seller that falsely answers `not_approved` gets no failed report, like a
silent one. It is not paid for its pilots either, and they stay withheld until it answers.
