# Intervals missed at a specificity of 0.999

**Found by.** An independent model tester of the estimates, as a lead about 0.99.

**Symptom.** At 0.99, 184 of 192 intervals held. At 0.999, only 65 of 96 logistic ones did, and one was 46 points off.

**Cause.** The corpus has specificities up to 0.95. At 0.999 a few negative rows set the threshold, and each model ranks them differently.

**Fix.** `estimation/strict_threshold.py` widens the interval by the change in sensitivity with a few more or fewer false positives, and by a
term for a single outlier. On Gaussians and Fashion-MNIST, with 1,000 to 10,000 validation rows, 89 of 96 logistic intervals now hold, and 92 of 96
for MLPs (85 before). I chose the factors on half of these.

**Test.** `test_intervals_cover_sensitivity_at_a_specificity_that_allows_no_false_positive`: 36 of 48 before, and 47 on each of three other seeds after.

**Cost.** The mean logistic half-width is 7.6 points instead of 3.0 at 0.999, and 4.4 instead of 3.9 at 0.99. Nothing changes up to 0.97, and no price does.

**After the fitted error model replaced that widening,** the test's market held [80 to 87%](tests-depend-on-noise-and-processor.md) of the time over other seeds. The corpus had few such tasks, and the threshold's leverage was only a covariate.
It is now [a defect](../hidden-gains.md), fitted with the layout `strict_specificity`. On the test's seeds 0 to 7, coverage went from 87 to 92%, and the width from 12 to 14 points. Each of 12 seeds passes.
