# A seller was paid while its outcome audit failed

**Found by** an independent model tester of access and audits.

**Symptom.** A modified seller reported an empty budget once its audit had begun. Another node settled the payment, and
the audit then failed.

**Cause.** Each node decided from the latest heartbeat whether the audit was affordable, and ignored a running one.

**Fix.** A line's first verdict is stored with its report in one write, and binds every node. An audit is recorded as
due before its pilot starts, and a stored job is joined whatever the budget.

My first version did not store which lines were selected. An audit that was only owed could fail, stop being owed, and be
skipped by the node that resumed the payment. I found that by rereading, and the selection is now stored too.

**Tests.** `test_empty_budget_during_an_audit_lets_no_node_settle`, `test_failure_of_an_owed_audit_outlasts_an_interrupted_void`.

**Cost.** A record for each audited line, and two entries in the evidence log for each new pilot, which 0.2.0 cannot
read. A payment that relies on pilots refreshes that log, and makes one more read and write. Not timed.
