# `uphold` did not undo a reinstatement

**Found by** an independent model tester of the operator's tools.

**How it showed.** The audit showed `uphold`, but its seller stayed unlocked and listed again.

**Cause.** A reinstatement deleted the counted failures, and nothing recorded which.

**Fix.** It stores what it has cleared. `uphold` counts those failures again, except one with its own reinstatement, and delists a seller that is then locked.

**Test.** `test_upholding_a_reinstated_audit_locks_its_seller_again`.

**Cost.** One more document for each reinstated audit. A reinstatement by 0.4.0 has none, so it cannot be undone.
