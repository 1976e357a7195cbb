# A failed audit was journaled as a retirement

**Found by** a model that used the console in a browser.

**Symptom.** After a committed record was changed, the failed audit appeared as a voluntary retirement.

**Cause.** A node that fails its self-check refuses the challenge and withdraws its listing. The gateway handled both at
once, and the withdrawal usually reached the ledger first.

**Fix.** A change of the listing waits for the verdict on an answer that preceded it.

**Tests.** `test_failed_self_check_is_not_recorded_as_a_retirement`.

**Cost.** A change of a listing can wait for the verification of one proof.
