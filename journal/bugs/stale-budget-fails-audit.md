# A late heartbeat or appended rows still got a clinic with a lowered ceiling a failed report

**Found by** an independent model that read [the first fix](lowered-ceiling-fails-audit.md). Each case was reproduced in a test, and none on a cluster.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The node refused an audit that its latest heartbeat could pay for | No heartbeat has a new budget while a charge is unconfirmed, and the node retries that confirmation after up to 30 s. The auditor waits 5 s | The node confirms its checkpoint and sends a heartbeat before that refusal. If it cannot, it answers `unavailable` | `test_audit_is_refused_for_its_cost_only_after_a_current_heartbeat` |
| "the seller refused the pilot", although the store had the lower budget | The auditing node had missed the gateway's event | It reads the store at the end of its wait | `test_auditor_reads_a_lowered_ceiling_whose_event_it_has_missed` |
| "the pilot fell clearly short" | The earlier rows could not pay, so the audit trained on appended rows, which can explain the shortfall | That verdict has no report. It is stored as before | `test_shortfall_with_appended_rows_neither_marks_nor_pays_a_seller` |

**Rejected.** Believing `budget_exceeded` without a heartbeat. The stale budget would be stored as declined, so restoring the ceiling would not restore the pilots.

**No audit is waived.** Each of these payments is still voided, and the audit stays due.

**Cost.** One more read of the store for a refused audit. The operator gets no report of a shortfall with appended rows, which never counted against the seller.
A clinic's node of 0.4.0 keeps the first cause, and an exchange node of 0.4.0 the other two.
