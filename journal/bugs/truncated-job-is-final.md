# A training job that a clinic left early is final

**Found by** a model, from a tester's lead, on a cluster in 2 of 2 runs. Open.

**Symptom.** `pause` or `approve` ended a job at 5 of 16 rounds. The next purchase of that mix trained no round.

**Cause.** Only a job that a restore truncates counts as interrupted.

**Fix.** None was tried. Any incomplete job could count as interrupted. It must then repeat only while all of its sellers can train,
or the others would spend their training budgets on each purchase.

**Test.** `test_job_that_a_seller_left_early_is_repeated` is expected to fail.
