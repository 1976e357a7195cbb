# A small erasure failed an honest clinic's outcome audit

**Found by.** An independent model tester of the fixes to consent and purchases. No release had it.

**Symptom.** After erasing 18% of 45,000 rows, a clinic's payment was voided, and only its sketch was sold.

**Cause.** A pilot was marked auditable for its full size, and the smaller table could no longer afford an
informative audit.

**Fix.** The mark allows for the largest erasure that leaves the pilot on sale. Excusing a seller at the time of the
audit was rejected, because that would read its reported budget.

**Test.** `tests/exchange/test_audit_affordability.py`.

**Cost.** The size from which a seller cannot avoid an audit by reporting an empty budget is a quarter higher.
