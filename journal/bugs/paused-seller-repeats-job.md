# Every purchase repeated the training job while a seller was paused

**Found by** an independent model tester of training.

**How it showed.** Five buyers paid for two clinics, one of which had paused. Each payment ran a job on the other, and took a quarter of its remaining training budget.

**Cause.** A job was identified by the sellers that had answered it, so the mix never had one. Attempts were counted only from a job with a checkpoint, so jobs that ended early or without a quorum also had no limit.

**Fix.** A job belongs to the mix for which it was planned, and every one counts. After the first, another runs only if all were incomplete, fewer than three ran, and every seller can train.

**Tests.** `test_job_waits_for_paused_sellers_after_one_attempt`, `test_every_attempt_counts_whatever_its_result`.

**Cost.** A mix whose three attempts all failed gets no job until an erasure outdates them. No format changes; not timed.
