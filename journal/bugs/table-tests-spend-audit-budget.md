# The tests of a changed table spent the audit's budget

**Found by** an independent model tester of the clinic's changes.

**How it showed.** A clinic of 450,000 patients with a very low ceiling paid for two tests of its changed table. Its next audit was unaffordable, so the payment was voided and only its sketch was sold.

**Cause.** The exchange excuses a seller by a budget with a relative margin of 25%. A test has a fixed cost, which exceeds that margin if little budget remains.

**Fix.** The margin covers four such tests in each generation of pilots, and the node pays for no more from its pilot budget. Further tests use the training budget.
If that cannot pay, the tested session is outdated. A restore counts each lost pilot release as a test.

**What failed.** The margin alone left a clinic with seven tests unable to pay, and each training job that an erasure follows adds one. Reading the clinic's report would let any seller waive its audits.

**Tests.** `test_table_tests_leave_the_pilot_budget_of_an_audit`, on a real node. `test_seller_that_is_not_excused_affords_its_audit_after_table_tests` now covers every generation,
in place of its case of seven tests, which no node pays from that budget any more.

**Cost.** Sellers are excused with 0.023 more rho for each generation. From its fifth test on, a clinic has 0.0058 less for training jobs each time, and without that budget a single erasure outdates its latest job.
