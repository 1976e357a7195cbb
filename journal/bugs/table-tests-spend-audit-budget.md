# The tests of a changed table spent the audit's budget

**Found by** an independent model tester of the clinic's changes. **Partly fixed.**

**How it showed.** A clinic of 450,000 patients with a very low ceiling paid for two tests of its changed table. Its next audit was unaffordable, so the payment was voided and only its sketch was sold.

**Cause.** The exchange excuses a seller by a budget with a relative margin of 25%. A test has a fixed cost, which exceeds that margin if little budget remains.

**Fix.** The margin also covers four such tests.

**Still open.** A clinic can pay for any number of tests, and the exchange cannot verify how many it did. Reading its report would let any seller waive its audits.

**Test.** `test_seller_that_is_not_excused_affords_its_audit_after_table_tests`, which is an expected failure for seven tests.

**Cost.** Sellers are excused with 0.023 more rho than before. Pilots that have ended keep their earlier margin. No format changes.
