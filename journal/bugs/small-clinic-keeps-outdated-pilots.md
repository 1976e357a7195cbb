# A small clinic kept the pilots of its erased rows

**Found by** an independent model tester of the fixes to the clinic's node.

**Symptom.** A clinic of 450 patients erased a mislabelled training-only batch, 75% of its 14,400 rows. Its pilots stayed
on sale, and a gain of -36 points was quoted for a true +9.

**Cause.** The test of the table had a threshold of 400 patients at every size.

**Fix.** Below a noisy count of 1,500 patients, the noise and the threshold fall in proportion, down to a third. A batch
that cannot pay for that gets [more noise](small-erasure-outdates-small-clinic.md).

**Test.** `test_small_clinic_that_erases_most_training_rows_outdates_its_pilots`.

**Cost.** Up to rho 0.052 instead of 0.0058, which is 14% of what the first pilots leave. The cost grows with the inverse
square of the threshold, so I stopped at 133 patients: a clinic of 150 patients would pay more than it has left.
[A later fix](smallest-clinics-keep-outdated-pilots.md) covers those. Not timed.

The repeated pilots of so few patients are weak evidence. In 21 such clinics, with wrong or right labels in the erased
batch, 17 quotes were +3 to +10 and 4 were -4 to -14 for a true +9. First pilots gave +8 to +10 in 16 of 16
(`test_prediction_holds_for_the_repeated_pilots_of_450_patients`, an expected failure).
