# A correction gave trained records a new budget

**Found by** an independent model tester of the clinic's node.

**Symptom.** Training-only records that got new patient IDs moved to their own batch's unspent budget, and cost rho 1.51
under a ceiling of 1.48.

**Cause.** `merge_budgets` took a record for released only if a sketch had counted its batch.

**Fix.** A record also counts as released if its batch was ever committed and its budget batch has paid for training or
a count. That is read from the checkpoint, because a restore can lose the sessions.

**Tests.** `test_training_only_records_keep_their_budget_under_new_patients`.

**Cost.** Moving such a record to another released patient now withholds that patient, as it does for a sketched record.
