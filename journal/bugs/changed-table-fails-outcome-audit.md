# An append or an erasure of classes failed an honest clinic's outcome audit

**Found by.** An independent model tester of request histories. No case needed a fault.

The audit compared two pilots that had trained on different rows.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After appending 200,000 rows of one class to 90,000, a clinic was locked by a payment from before the append's pilots | The audit trained on all segments, in which the new rows weigh most | It trains on the solo pilot's segments | `test_audit_after_an_append_trains_on_the_piloted_table` |
| The same audit failed again after the append was withdrawn | Its stored pilot was reused | One with a segment that is no longer listed is not | `test_shortfall_with_appended_rows_neither_marks_nor_pays_a_seller` |
| A clinic that erased 6 of 12 classes during the audit was locked | The verdict read the erasures of the quoted commitment | The node withholds an audit's updates until its erasure is listed, and the verdict reads the latest commitment | `test_large_erasure_during_an_audit_marks_nobody`, `test_audit_round_waits_until_the_exchange_lists_an_erasure` |
| Retiring or erasing everything during the audit was reported as a timeout or a refusal | The lost session was all that the verdict read | If the heartbeat no longer offers the commitment, the reason is `commitment_replaced`, and the audit stays due | `test_retirement_during_an_audit_is_no_refusal_or_timeout` |
| After erasing 2 of 12 classes, every audited payment was voided | Only the operator's task ignored those classes | Both do, and neither pilot predicts them | `test_only_a_large_erasure_excuses_a_class`, `test_pilot_need_not_predict_a_depleted_class` |

The first fix excused a payment from a third of a class, which a reviewer found too lenient, because quotes still sell that class. The buyer's task now
ignores only a wholly erased one. Classes were also counted as erased since the enrollment, so a seller that had erased a third of each
before its pilots could never be locked. They are now counted since the pilot (`test_erasure_before_the_solo_pilot_excuses_no_class`).

An independent model tester of these fixes showed that a clinic of 60,000 rows then owed an audit that it could never afford, once it had withdrawn the append.
If the exchange's own record, with the append's running pilots, leaves too little budget for the earlier rows, the audit is now excused as for a small table
(`test_append_that_uses_up_the_audit_budget_excuses_the_earlier_pilot`).

**Limit.** A heartbeat has only the least and the most budget of any batch. If the least cannot pay for an informative audit although that record says it can, the audit includes
the appended rows. A shortfall then voids the payment, marks nobody and leaves the audit due. Excusing it would let a seller waive audits by
appending. A node of 0.2.0 does not withhold its updates, so it can still race with its own erasure. The exchange does not know of that erasure yet, so only the clinic's
upgrade prevents this, as the changelog says.

**Cost.** With `label_groups`, the audit on the buyer's task ignores each whole group that has an erased class.
