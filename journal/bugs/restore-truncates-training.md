# A restore truncated a training job for good

**Found by.** A lead of an independent model tester of the operator's tools.

**Symptom.** A backup holds the state of a running job. After a restore the seller refuses that closed session, so the job ends at its saved round.
In a test with that refusal, no later purchase trained again, and the delivery reported all rounds as completed.

**Cause.** Any job with a checkpoint counted as its mix's best, because budgets only shrink. But a job spends a quarter of the budget, so
a new one has three quarters of the first one's. The delivery reported the planned rounds of any job that had ended or was never needed.

**Fix.** A job that a lost session ends early no longer prevents the next one. The log stores the rounds that ran. A solo pilot already
returned whole from its seller's copy (161,000 cents before and after two such restores of a cluster), but that was sent only after the generation's last pilot; it is now sent after each.

**Test.** `test_job_that_a_restore_truncates_reports_its_rounds_and_is_repeated`.

**Cost.** The second job's privacy budget. The interrupted purchase keeps the shorter model, with the usual refund for missing gain.
