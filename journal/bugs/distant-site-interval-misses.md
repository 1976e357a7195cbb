# Intervals missed if sites differed strongly

**Found by** `benchmarks.unseen_markets`, and an independent model tester with a real image set.

**How it showed.** Logistic gains were too low, and 54 to 79% of the intervals held.

**Cause.** Where the validation rows are far from every seller's, real training fits the buyer's site better than the surrogate on Gaussian rows does.

**Fix.** The gain of a recalibration, scaled by the buyer's influence, is a [new defect](../overfitting-terms.md) of the fast and the simulated interval. On six held-out markets, fast logistic coverage went from 92 to 99.5%.
On a running cluster with the benchmark's `spectra`, which no fit read, 90% of 48 fast logistic intervals held, and 96% of the simulated ones. Their widths were 19 and 30 points.

**Still open.** The bias stays. Nothing changed for a strong penalty: its six held-out markets held 96% of the time before and after, and the real set of that report is not in the corpus.

**Tests.** `test_interval_allows_for_measured_class_shifts_and_distant_sites`. `test_interval_holds_if_sites_differ_strongly` passes since [a refit](../hidden-gains.md) of that weight. The quote with a strong penalty remains an expected failure.

**Cost.** Logistic intervals are about 3% wider on the earlier layouts.
