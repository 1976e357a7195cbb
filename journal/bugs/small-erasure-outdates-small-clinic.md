# Erasing one record ended the sale of a small clinic's latest pilots

**Found by** an independent model tester of the test of a table's changes.

**Symptom.** A clinic of 450 patients appended four times, and then erased one record. That took its training budget from rho 0.040 to 0.003,
and a revision retained only two of its ten pilots. Its budget allowed only one much weaker new pilot.

**Cause.** Each generation of pilots has its own test. [Each chose the least noise](small-clinic-keeps-outdated-pilots.md) that the budget could
pay for once. The first took the budget, and a test that cannot be paid for counts as passed.

**Fix.** The noise falls only until all unpaid tests together take half of the remaining pilot or training budget.

**Test.** `test_small_clinic_with_little_budget_can_pay_for_the_tests_of_all_its_pilots`.

**Cost.** A small clinic with little budget has a higher threshold, up to the 400 patients of a large one. Not timed.
