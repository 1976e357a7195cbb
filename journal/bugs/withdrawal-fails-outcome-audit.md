# Withdrawing an append failed an honest clinic's outcome audit

**Found by.** An independent model tester of the fixes to consent and purchases. No release had it.

**Symptom.** A clinic of 47,000 rows withdrew an append. Its next audited payment was voided, and only its sketch was
sold. After the [fix for small erasures](erasure-fails-outcome-audit.md), it took 57,000 rows and two appends.

**Cause.** A pilot was marked auditable once. The pilots of each append then spent more of the same rows' budget.

**Fix.** A pilot stores after how many generations its audit is still affordable, and the auditor counts the generations
in the evidence log. The budget that the seller reports at the audit still waives nothing.

**Test.** `test_only_recorded_spending_excuses_an_empty_budget`.

**Cost.** Each later generation is assumed to have spent the most that it could, 69%. By calculation, it raises the size
below which a seller with a false empty budget is excused by a factor of 1.8.
