# A void left a crashed seller's budget reserved

**Found by** an independent model tester of request histories.

**Symptom.** The seller's training budget stayed lower after the void, until the reservation expired a day later.

**Cause.** The exchange sent `CloseTraining` once, and ignored silence.

**Fix.** A reservation is stored before it is requested. One node repeats the request for voided and delivered payments
until each seller has answered.

**Tests.** `test_void_frees_the_budget_of_a_seller_that_was_offline`.

**Cost.** A record for each payment with a job, and a scan every 5 s.
