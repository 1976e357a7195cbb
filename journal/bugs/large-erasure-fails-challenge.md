# A large erasure failed an honest clinic's challenge

**Found by** an independent tester of the audit's [challenge](../audit-challenge.md), before its release.

**How it showed.** A clinic erased 95% of 300,000 patients and repeated its pilots. Its challenge had a descent of 3.8 deviations, for a predicted 77, so the payment was voided and only its sketch was sold.

**Cause.** A node divides each gradient sum by its noisy number of units, which an erasure does not lower. The exchange predicted the descent for the remaining rows.

**Fix.** The challenge's learning rate rises by the ratio of the reported units to the planned rows. The threshold is unchanged, so a false report gains nothing.

**Test.** `test_honest_seller_passes_after_it_has_erased_most_of_its_units` and `test_challenge_has_longer_steps_if_its_seller_counts_erased_units`.

**Cost.** No format or protocol changes. Not timed.
