# An interrupted submission left its simulation running

**Found by** an independent model tester of the clients.

**How it showed.** Ctrl-C while the response was in transit. The job ended, and issued a quote.

**Cause.** Only the polling cancelled the job.

**Fix.** The SDK derives the job's ID from its idempotency key, and cancels without the response. A cancellation that overtakes its
submission still finds no job.

**Test.** `test_interrupted_submission_cancels_the_job`.

**Cost.** None.
