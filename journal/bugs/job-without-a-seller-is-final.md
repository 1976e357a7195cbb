# A job that a seller left by a stop or a pause was never repeated

**Found by** an independent model tester of training.

**How it showed.** One of two clinics stopped its node after the first round. It was charged the whole job, and no later purchase of the mix ran a complete one.

**Cause.** Only a final refusal made a job interrupted. A lost connection and a pause are not final.

**Fix.** A job is interrupted if any of its sellers has missed a round.

**Test.** `test_job_that_a_seller_left_early_is_repeated`, with two sellers and a pause.

**Cost.** A short outage of one seller can cause a repeat, at most twice, and each takes a quarter of every seller's remaining training budget. A job that 0.4.0 stored as final stays so if every seller answered a round. Not timed.
