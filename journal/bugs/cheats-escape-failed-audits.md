# Cheats escaped their lock or omission

**Found by** an independent model tester of access and audits.

**Symptom.** A seller that reissued before each invalid proof was still quoted after 6 failures. Retiring during an
outcome audit, or erasing 400 of 80,000 records, avoided the lock. Connecting without `Hello` hid an overdue audit.

**Cause.** A failure delisted one commitment ID, and the lock was derived from that delisting's reason. Any erasure
excused any shortfall. Only a greeting looked for an unanswered seed.

**Fix.** A counted failure stores its kind, and delists whatever the seller lists. A relisting checks the lock again
after it is stored. Only classes that lost over a third of their rows are excused; that share is a judgment, not a
measurement. The gateway greets a seller whose first message is a heartbeat.

**Tests.** `test_reissue_before_each_invalid_proof_does_not_prevent_the_lock` and its neighbors in
`tests/exchange/market/test_audit_verdicts.py`.

**Cost.** One more read for each new commitment.
