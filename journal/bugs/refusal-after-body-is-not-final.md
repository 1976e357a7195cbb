# A payment that was refused after its body arrived could still pay

**Found by.** An independent model tester of the fixes to the operator's commands. No release had it.

**Symptom.** A buyer was suspended while its payment's body was in transit, and got `forbidden`. After its
reactivation, a delayed copy of the request debited 13,000 cents.

**Cause.** Only the authentication before the body stored a refusal under the idempotency key. The new one after the
body did not.

**Fix.** Both are one function, which stores the refusal. The console needs no change: each submitted form gets a new
idempotency key.

**Test.** `test_payment_refused_after_its_body_arrives_stays_refused_for_its_key`.

**Cost.** One ledger write for each such refusal, not measured.
