# A training job that a clinic left early was final

**Found by** a model, from a tester's lead, on a cluster in 2 of 2 runs.

**Symptom.** `pause` or `approve` ended a job at 5 of 16 rounds. The next purchase of that mix trained no round.

**Cause.** Only a job that a restore truncated counted as interrupted.

**Fix.** A job is interrupted if it lacks rounds, or if a seller refused after it had trained. Another purchase of the mix then runs
its own job, but only while every seller is responsive and permits it. Otherwise the others would spend their training budgets on
each purchase. After two repeats the job is final. A purchase still runs at most one job, and its stored model never changes.

**Tests.** `tests/exchange/market/test_truncated_jobs.py`.

**Cost.** Each repeat takes a quarter of every seller's remaining training budget. A purchase that was waiting for the interrupted
job now runs the job that it had reserved. A job that ended before this fix stays final.
