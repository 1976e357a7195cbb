# A training job was sold at the price of a sketch

**Found by.** An independent model tester of the fixes to consent and purchases. No release had it.

**Symptom.** After `approve --purpose training`, a clinic earned 63,000 cents instead of 296,000 for the same gain.

**Cause.** Withheld pilots left the price, but did not count as unpriced, so a job still ran.

**Fix.** Any pilot that a line does not sell prevents its job. A clinic that never approved pilots still trained at
its sketch's price, until a [later fix](erasure-gave-job-away.md).

**Test.** `test_quote_without_the_withheld_pilots_gets_no_training_job`.

**Cost.** Withdrawing `pilot` after the pilots have run also ends training jobs.
