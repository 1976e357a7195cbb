# An honest clinic was recorded as declining its audit

**Found by** an independent model tester of training.

**Symptom.** After `assign-ids` or `change-schema`, the payment was voided, and only the clinic's sketch was sold.

**Cause.** The exchange inferred a least budget and number of units from the sketch, although its own earlier pilots had
spent that budget, or the units had been merged.

**Fix.** A commitment names the seller's ended piloted segments, and the bound falls with every earlier generation on
any of them. It does not apply after a revision, which a new count of the units starts. A refusal that a replaced table
explains withholds no later pilot.

**Tests.** `test_sketch_implies_no_audit_budget_that_earlier_pilots_spent`.

**Cost.** After a revision, only the budget and units that a seller reported before its pilots decide whether it owes an
audit, as after any append. A modified seller can use that to avoid one. No proof covers patients, so I found no way to
tell it from an honest one.
