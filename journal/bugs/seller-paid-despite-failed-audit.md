# A seller was paid while its outcome audit failed

**Found by** an independent model tester of access and audits.

**Symptom.** A modified seller reported an empty budget once its audit had begun. Another node settled the payment, and
the audit then failed.

**Cause.** Each node decided from the latest heartbeat whether the audit was affordable, and ignored a running one.

**Fix.** A line's first verdict is stored with its report in one write, and binds every node. An audit is recorded as
due before its pilot starts, and a stored job is joined whatever the budget.

**Tests.** `test_empty_budget_during_an_audit_lets_no_node_settle`.

**Cost.** A record for each audited line, and two entries in the evidence log for each new pilot, which 0.2.0 cannot
read. A payment that relies on pilots refreshes that log. Not timed.
