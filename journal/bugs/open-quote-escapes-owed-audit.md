# An open quote paid for the pilots of a seller that owed an audit

**Found by** an independent model tester of clients' histories. Release 0.4.0 has it too.

**How it showed.** A seller of 30,000 rows could afford the audit of its linear pilot, and not that of its MLP. After it had declined the first, a new MLP quote sold nothing, but an open one settled for 13,000 cents.
A seller whose updates had been found useless was paid too.

**Cause.** The payment was selected for an audit, but only of the pilot of its task's kind. That one was not due, so the seller was excused as too small.
A quote of under half a point above the sketch was never selected.

**Fix.** A payment first audits each other kind of pilot that the seller owes. A seller that owes an audit is also selected for any gain above the sketch.
The owed kinds are stored with the selection, because a scored audit is no longer due before its verdict is stored.

**Rejected.** Voiding while the pilots are withheld would void an honest seller whose stalled audit is resuming. It would also pay one whose late, forged answer no payment of that kind has scored.

**Tests.** `tests/exchange/market/purchases/test_owed_audits.py`.

**Cost.** One more read for an audited payment, which can wait for two audits. The selection has the new field `due_kinds`, with a default. A node of 0.4.0 ignores it, and settles such a payment as before.
For a gain of under half a point, a node uses the owed audits that it already knows, as it does for its quotes.

**Open.** An independent model tester of this fix raised a ceiling from 5 to 8 after a voided MLP payment, which paid for the linear audit only. Any higher budget offers the pilots again, so a new logistic quote was
voided for the owed MLP audit. It settled before this fix. Withholding the pilots until that audit is affordable was not tried.
`test_logistic_quote_is_settled_while_an_owed_mlp_audit_is_unaffordable` is an expected failure.
