# A debited withdrawal stayed `approved`

**Found by** an independent model tester of keys and approvals.

**Symptom.** After a crash during `approve`, the account was debited while the request said that it had not taken
effect.

**Cause.** The ledger and the directory are written one after the other, and nothing completed the second write.

**Fix.** The outcome that the ledger stores for the idempotency key decides the request. Every node looks for such
outcomes every 2 s, and logs `completed` once the archive has the entry. To reject an approved withdrawal, or to let it
expire, a node first stores a refusal for its key, so a delayed attempt cannot follow.

**Tests.** `test_withdrawal_is_completed_after_a_crash_that_follows_its_debit`,
`test_approved_withdrawal_that_has_ended_moves_no_funds`.

**Cost.** Rejecting an approved withdrawal uses up its idempotency key.
