# A grown table was quoted too low until its next pilots

**Found by.** The developers, in the controls for [appends with random labels](relabelled-append-missing-from-prediction.md).

**Symptom.** After honest appends of 0.2 to 4 times the table, logistic quotes were 1 to 4 points too low, and 27 of 48 intervals held.

**Cause.** The teacher follows a pilot that saw only the first rows, and the calibration has no such pilot.

**What failed.** Only widening the interval: 42 of 48 held, with all errors on one side.

**Fix.** The share of correctly labelled rows that the linear pilot has not seen, times the calibrated half-width, raises a helpful seller's gain and widens
the interval. All 48 intervals then held, on Gaussians, bimodal classes and Fashion-MNIST, and 24 of 24 on two other seeds (15 before).

**Test.** `test_logistic_interval_holds_for_an_append_that_outgrows_its_pilot`.

**Cost.** Until the next pilots end, the mean half-width for accuracy is 2.0 points instead of 1.4. No price changed.

**Still open.** With 12,000 rows appended to 3,000, on 96 features with a weak signal, the error is still about one half-width. Giving the pilot half of the
teacher instead of 85% removed 2 of its 3 points in two draws. That changes prices, and I did not measure it on real rows.

**A regression.** The shift was fitted on small tables. An independent model tester found ordinary appends quoted too high, with an error of 1.21 points instead
of 1.03. The shift is now a third of what it was, for which that tester's logs give 1.01 points and 96% coverage. The width is unchanged. The small tables above were
not measured again, beyond their test. `test_logistic_gain_is_not_overestimated_after_an_append_to_a_large_table` has a mean error of 0.2 points, and 0.7 with the
earlier shift. On a cluster, the tester's seller is now 0.8 to 1.5 points too high right after its append, and 1.1 to 1.4 after its pilots, in three runs. Listed in one batch, it is 0.9 to 1.0 too high.
