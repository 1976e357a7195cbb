# One model of the error's quantiles

Pairs are logistic regression / MLP. Errors and widths are in points, and MAE is the mean absolute error.

## Problem

Method 6 had a [fitted symmetric interval](intervals.md), and about twenty widenings on top of it. Each was tuned on one bug, and
rankings lacked several. On markets outside the corpus, independent model testers found 67% coverage on a real image set, and 0 of 26
for large MLP mixes. A further factor would have repaired only those.

## Design

Each widening's measurement became a *term* with no factor of its own. A network of 12 hidden units maps 110 covariates to three weights for each of 54
terms: for the median, and for each end. The form is additive on purpose. A rare term, such as erased rows, is zero elsewhere, so it
can have a large weight at no cost to other quotes, and it extrapolates linearly.

The losses are pinball losses that are free of scale. In points, the few errors of 30 points would decide the fit.

The fit read 393 markets of 20 sources, 78 of them real: 112,208 errors over stages, metrics and evidence states. That is a part of the corpus, chosen by cost.
It has no real market of the full layouts, and only nine of 2,048 features.

### Errors that the estimate has not seen

The row models were fitted on 258 markets of the fixed layouts. The randomized layouts are new to them, so their errors count as they are, although
16 of their 20 sources are not new. The fixed layouts are valued by row models refitted in six folds of sources. Their per-row outcomes were not
kept, so that refit has only their scores, and is weaker than the shipped one. Those errors are somewhat too large.

Appends and erasures are built backwards from a corpus table, so most need no new ground truth.

## Attempts

Each ran once, in five or six folds of sources, on the markets that existed then. Coverage is compared at an equal mean width of 5.8 times the uncorrected MAE.
Compare only within a block. Differences under 0.3 points of coverage, or 0.005 in the ratio, are noise.

| Markets | Change | Coverage | MAE over uncorrected |
| --- | --- | --- | --- |
| 23 | Weight decay 0.003, no input noise | 83.2 | 1.26 |
| 204 | Constant weights, with no network | 95.4 | 0.965 |
| | The network, with noise of one deviation on its inputs, and a Laplace likelihood | 96.4 | 0.960 |
| | Pinball losses instead (kept) | 96.6 | 0.958 |
| 229 | Base | 96.7 | 0.950 |
| | The mean of three networks | 96.7 | 0.950 |
| | Without the quadratic classifier's terms (kept in) | 96.5 | 0.961 |
| | Without distance, variance ratio, purity and two more covariates (kept in) | 96.4 | 0.956 |
| | Without disagreement by row and by class (dropped) | 96.8 | 0.949 |
| 264 | A constant of 0, 0.2, 0.5 (kept) or 1 point at each end | 96.0, 96.5, 96.9, 97.1 | |
| 282 | Base | 96.4 | 0.952 |
| | The terms' logarithms as covariates too (kept) | 96.7 | 0.944 |
| | Half, or three quarters (kept), of the median | 96.3, 96.4 | 0.963, 0.954 |

Nineteen further terms, in three groups, changed nothing measurable, and neither did 24 hidden units or a tail of 2%. I kept three of them, for large
mixes and wide label errors. I added two more after regression tests failed, and they repaired neither test. **The evidence limits the interval, as it [limits the estimate](estimator-limits.md).**

**Refitting the row models lost.** On 203 markets, the MAE on small markets of unseen families was 2.93 / 4.45, against 3.00 / 4.37 for the shipped ones, and
2.35 / 3.26 against 2.14 / 3.09 on new markets of known families. On two real markets with strong cameras the MLP's fell from 3.6 to 2.0, and on a third it rose from 1.7 to 4.2.
The shipped row models stay, so no screening gain changed.

**The median wins a little**: on 18 / 16 of the 20 left-out sources, and from 2.07 to 2.00 overall. On real markets with strong cameras it gives 1.47 / 2.23 for 1.60 / 2.51.

## Wrong guesses

- **I expected the median to repair large MLP mixes.** Their bias has both signs: -7 on `trees-wide0` and +3 on `shells-wide0`. On 4.6 million rows of 512 features it
  is -7.4 after the median, with 75% coverage. No covariate tells the families apart, so this needs other evidence.
- **I first required 90% coverage in 95% of the groups.** That gave 98% coverage at 7.4 times the MAE. Requiring 85% in 98% of them gives 96.6% at 6.1 times.
- **I thought one randomized market for each family would replace a widening.** A seller at ten times the scale missed its interval by 1.3 half-widths, since few markets drew
  such a scale. Twenty-four more markets brought it within its test's bound of 0.5.
- **My erasures only removed wrong labels.** A cluster test erases the correct ones, and its interval stayed above +14 for a harmful table. A fitted model knows only the histories
  that were drawn. With that history in the fit, its coverage is 93%.

## Results on left-out sources

Of 160 combinations of a source, model and metric, 2 are under 85%: AUROC on `blood` (logistic, 84%) and `gtsrb` (MLP, 80%). The scale was chosen on these
errors, so the [sealed sources](sealed-scorings.md) are the independent test. By market, 5% are under 85% where there are 15 quotes or more,
and 14% where there are fewer; most of those have six, so that one miss is 83%. On the four sources that no row model saw, coverage is 95 / 96%.

## Costs

- **Easy cases got wider.** On plain Gaussian classes the width went from under 3 points to over 4. The fit cannot tell them from tables with clipped outliers. Three tests' bounds on width are now expected failures.
- **Two cases that had their own factor got worse.** For an unpiloted MLP seller at 0.6 times the scale, the interval ends at 28.5 for a true 32; it is a known issue again.
  A weighted MLP with 2% positives is about 8 points off instead of 6.3, within its interval. Its test's bound of 8 is an expected failure, as is that of 3 for an AUROC with absent classes.
- A single case's interval moves between fits: the lower end for ten times the scale was -29, -22 and -12 in the last three.
- One evaluation of the model takes 0.17 ms on a loaded machine, mostly to build its inputs. Screening needs two.
- An MLP task's first screening estimate now cross-validates the quadratic classifier, which takes about 0.1 s.

## The price cap

The cap read the interval's lower end. With an earlier fit of the new one, the sum of honest sellers' caps on 18 markets would have been 0.77 to 1.08 of method 6's, by model, metric and
kind of market. With 0.6 of the distance it is 0.89 to 1.25. The cap also ignores a positive median, and the terms that a buyer can add to its task.

On four simulated trials with equal evidence, no cheat earned more. Earnings over their limit went from 1.36 to 1.34 for four copies, 1.49 to 1.46 for jitter,
1.35 to 1.32 for interpolation, 1.01 to 1.00 for forged updates, and stayed at 0.30 for borrowed ones. The other cheats and `calibration.price_cap` were not run again.
