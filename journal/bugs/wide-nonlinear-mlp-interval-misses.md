# MLP intervals missed on wide non-linear features

**Found by** `benchmarks.unseen_markets`, and the held-out markets with periodic features.

**How it showed.** For 20,000 rows of 512 features, the true gain of 22.7 points was above the interval. On three held-out markets, 76% of the intervals held.

**Cause.** A pilot's hidden units read only the projected columns. The defect for that grew with the number of sellers, and not with any sign of a nonlinear boundary.

**Fix.** The margin of a quadratic classifier or of the MLP surrogate over a linear model, times the share of dropped columns and the site's similarity, is a [new term and defect](../hidden-gains.md).
On six new markets with periodic features, coverage went from 88 to 92%. One of them has 62%.

**What failed.** An MLP that is cross-validated on the validation rows predicted the error no better.

**Test.** `test_mlp_interval_holds_for_wide_nonlinear_features`.

**Cost.** These markets' MLP intervals are up to 4% wider.
