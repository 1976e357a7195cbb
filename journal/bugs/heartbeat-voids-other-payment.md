# One seller voided payments to another

**Found by** an independent model tester of access and audits.

**Symptom.** A modified seller reported another's commitment ID, and payments to that one were voided as
`commitment_replaced` now and then.

**Cause.** Running audits were keyed by the commitment ID alone, so a payment joined the wrong seller's audit.

**Fix.** The key includes the authenticated seller.

**Tests.** `test_audit_under_another_sellers_commitment_id_does_not_decide_its_payment`.

**Cost.** None.
