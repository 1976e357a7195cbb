# An erased batch of under a fifth of the rows is still quoted

**Found by.** An independent model tester of the estimates.

**Symptom.** A clinic erased a mislabelled batch: 19% of its rows, but 54% of two classes. The quote was 9.6 points
(8.3 to 10.8) for a true 13.7, and cost 15,000 cents against 21,000 without that batch.

**Cause.** `EvidenceStore.compute_erased_share` takes the share over all rows. It stays below `MAX_ERASED_SHARE`, so the
pilots that trained on the batch remain evidence.

**Fix.** Open, and not tried. A share by class must allow for the noise in small classes' erased counts, since each
replaced pilot spends privacy budget.

**Test.** `test_erasing_most_of_two_classes_outdates_a_pilot`, an expected failure. It checks the cause, not the quote.
