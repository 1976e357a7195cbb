# An honest clinic's pause or crash failed an audit

**Found by** an independent model tester of the clinic's commands, one of request histories, and one of the operator's
tools.

**Symptom.** A pause voided 6 of 40 held payments. After 8 such payments, every later audit failed. After a restore of
the exchange, a seller failed an audit that it had passed.

**Cause.** A paused node refused the pilot. Any incomplete pilot was a failure, and used one of 8 IDs. A restored
exchange reused an ID that the seller had closed.

**Fix.** A clinic that paused itself answers outcome pilots. Silence leaves the job stored, and voids with
`audit_timeout` and no report. A closed session gets the next ID, of which there is no longer a fixed number. So that
absence does not pay, each later payment is audited until one is scored.

**Tests.** `test_crash_during_an_audit_leaves_no_mark_and_the_pilot_resumes`,
`test_sessions_that_a_restore_has_closed_use_up_no_audit`,
`test_paused_clinic_answers_only_audits_and_a_restored_one_nothing`.

**Cost.** The node recognizes an audit by its pilot ID, so a dishonest exchange can spend a paused clinic's pilot
budget, within its ceiling. `approve --purpose none` prevents that.
