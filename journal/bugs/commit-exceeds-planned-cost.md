# A commit spent more than its plan stated

**Found by** an independent model tester who followed the guides.

**Symptom.** A plan stated rho 0.270, and `commit` spent 0.337.

**Cause.** `cost_rho` and `spent_epsilon` covered only the sketch's budget.

**Fix.** Both include the stored counts, and the counts of erased batches' returning patients.

**Tests.** `test_commit_costs_what_its_plan_states`.

**Cost.** None.
