# Site adaptation, and one score model

Pairs are logistic regression / MLP. Errors are of the accuracy gain, in points, and MAE is their mean magnitude. Only unsealed sources were estimated. Each run had one seed.

## Problem

Method 7 quoted mixes of wide features up to 11 / 19 points too low. It had a row model of 13,000 constants, and eight hand-made corrections.

## The cause

An oracle ladder on 32 logistic requests of four wide synthetic and three real markets. Each rung trains on 50,000 weighted rows of the sellers.

| Rows | Columns | Labels | MAE | Bias |
| --- | --- | --- | --- | --- |
| Real | All | Real | 0.6 | -0.6 |
| Real | All | Teachers' | 1.9 | +1.0 |
| Real | Projected | Real | 3.2 | -2.3 |
| Real | Projected | Teachers' | 3.4 | -2.2 |
| The surrogate's | Projected | Teachers' | 3.9 | -2.9 |
| The surrogate's | Projected, plus the pilots' mean residual logits | Teachers' | 3.4 | -1.8 |

**The projection is the cause, not the pilots or the mix's size.** I had expected averaged solo pilots to lack what pooling learns. On `manifolds-wide0`, teachers' labels at full width
were 0.4 too low, and real labels on the projection 12.2. The dropped columns hold little class signal, but they tell sites apart: a buyer's squared Mahalanobis offset from the reference
set is 3 to 220 in the projected columns, and 24 to 3,700 in all. So real training gives the buyer its own intercepts, and partly its own slopes.

| Change of the surrogate, before any fitted model | 52 / 50 wide requests |
| --- | --- |
| None | 2.95 / 6.13 |
| Blend with the baseline, by the offset's share of the curvature (best factor) | 1.81 / 4.11 |
| Intercepts only, by that share with a factor of 1 | 1.49 / 5.60 |
| Intercepts, and a blend by the slopes' leverage times 1 / 3 (kept) | 1.23 / 4.16 |

The first blend looked best on the first eight markets (0.89), and was wrong for a pure offset. Four times the buyer's weight, teachers averaged as logits,
and teachers on transported rows gained less or nothing. On real sets the offset is 1 to 9, because the reference set spans the cameras: 1.84 / 2.30 became 1.63 / 2.66.

## The score model

The prediction is the surrogate's score plus weighted gaps to other predictors. Prototype figures on 360 markets, with sources left out in six folds:

| Model | MAE outside the `lean` layouts |
| --- | --- |
| Row model and corrections, fitted on most of these sources | 2.35 / 3.12 |
| With method 7's median, fitted on most of these markets | 2.15 / 2.76 |
| Adapted surrogate alone | 2.56 / 4.21 |
| Constant weights for about 30 predictors | 2.40 / 3.35 |
| A network for the weights | 2.26 / 2.92 |
| The same without 16 predictors, such as stacks and a quadratic classifier (about what was kept) | 2.33 / 2.95 |

The row model as a further predictor gained 0.03 / 0.10, and the corrections as terms 0.04 / 0.01. More weight on the real and wide markets made them worse: sources limit the fit.
Weights that cannot be negative cost up to 0.3. The MLP surrogate with half of the steps, a fixed size and more weight on the buyer took 19 ms for 31 on real markets and 21 for 41 on wide ones,
with the same spread of errors (CPU time on a shared machine). With a third of the steps the spread rose by 0.1 to 0.5.

The corpus gained `wide_short`, `very_wide`, `small_sellers`, seven `wide` markets and the family `isotropic`. `folded` is new and sealed.

## What regression tests decided

Single cases move between fits. Seven fits failed 4 to 14 of the tests with fixed bounds, mostly by small margins, so **those tests are no longer independent of the design**.
Together, these changes cost about 0.03 / 0.03 overall, and 0.15 to 0.2 on real and wide MLP tasks:

- Magnitudes that only add uncertainty left the score model, as did a weak baseline and the gap to the unadapted surrogate.
- The loss to outliers of a class that only the buyer has came back. It, the quadratic classifier and constant reference features keep their hand-set factors.
- Two priors entered the interval: a least lower distance for clipped tables and impure rare classes, and a factor for small validation sets.
- Four tests failed under the final fit. Two factors were then **set by hand, without a refit**: a loss for confused appends, and double weight for the interval's terms of appends
  and smaller scales. The gap to the free model now omits unlisted classes. The left-out figures predate these three changes. The next fit will absorb the factors, and needs more such cases instead.

## Results and ablation

Method 7 was fitted on most of these markets, and is shown with the earlier pilots. Method 8 left out their sources.

| Markets | MAE of 7 | MAE of 8 | Coverage of 7 | Coverage of 8 |
| --- | --- | --- | --- | --- |
| 19 wide | 1.95 / 4.60 | 1.11 / 3.30 | 88 / 79 | 97 / 96 |
| 27 real | 1.29 / 1.79 | 1.38 / 1.89 | 99 / 99 | 93 / 97 |

| The score model in four folds, outside the `lean` layouts | MAE |
| --- | --- |
| Complete | 2.45 / 3.23 |
| Without the Wasserstein distance and transport gain | 2.46 / 3.23 |
| Without the scaling law | 2.45 / 3.22 |
| With the teachers' score in place of each surrogate's that trains on the sketch's rows | 2.98 / 3.50 |

On 696 / 775 requests that were valued both ways, no pilots gave 1.67 / 2.93 for 1.44 / 2.24. **The Wasserstein terms and the law add nothing measurable** beside the other terms.

## Caps and cost

Against method 7 on 11 markets with equal evidence, honest sellers' caps sum to 1.16 / 0.99 times as much. On four real and at most one synthetic market of 512 features, a final estimate of
four screened sellers took 8 / 45 ms for 6 / 54, and screening a seller 9 / 11 ms for 7 / 8. These are medians of CPU time from one run on a loaded machine. **The estimate did not become cheaper**, except for MLP mixes.

On two `dermatology` trials of `benchmarks.cheating.sellers`, no cheat earned more than under method 7, and three of the ratios to the limit rose by up to 0.02.
The median honest price there fell from 150 to 100, and the honest twin's earnings from 48 to 44.

## Left open

[The next fit](direct-intervals.md) removed the two factors, and added wide encoders and wide MLPs.

- MLP quotes on wide nonlinear families miss the floor. With many classes the teachers are far below the buyer's own model, and the evidence cannot tell a weak pilot from a different concept.
- No real embedding of over 512 features was available. The fitted range ends at 1,536, so that intervals widen at 2,048.
- `hypercube-wide0`, `shells-wide0` and `manifolds-wide_tall0` had the earlier pilots' evidence in the final fit.
- The fit had no MLP of over 256 hidden units. Add a `plain` market with label groups, such as `dermatology-plain`.
- Where the cap binds, eight declared copies raised it by 3 to 6% in intermediate fits. Nothing in the model's form prevents that.
