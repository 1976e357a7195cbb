# The cost of a valuation

## Problem

Workers took 92 of a quote's 127 core-milliseconds, and the p99 met its goal with no margin. A new MLP
task's first quote had a p99 of 4.3 s against 5 s, and a 6,144-wide one took 50 s to create.

## Method

One process replayed 800 requests of the load benchmark on 8 tasks, with the 400 real profiles of the
full market and the shared cache. Shares of its CPU time under `cProfile`:

| Step | Share | What bounds it |
| --- | ---: | --- |
| The MLP surrogate | 29% | Matrix products are 182 of a step's 316 microseconds |
| Logistic surrogates | 19% | The interpreter: about 6 gradients of 0.4 ms, and one eigendecomposition |
| Each seller's votes and pilot on a task, the first time | 17% | Matrix products |
| Quadratic discriminant | 8% | Matrix products |
| Scoring and covariates | 7% | The interpreter |
| Shapley values, calibration, cache reads | 4, 4 and 3% | The interpreter, and memory |

The profile is flat, and its largest part is within a factor of two of the BLAS. No single change
that keeps the estimate can gain much.

## What was changed

| Change | Its own gain |
| --- | --- |
| `clip` in place of `maximum` with a scalar, in the ReLU and the softmax | 18 to 7 microseconds for a batch's hidden layer |
| Triangular products for whitening and sampling | 293 to 194 microseconds for 2,700 rows |
| One pass of exponentials for a loss and its gradient | Not timed alone |
| A seller's gate is cached, where its votes and its expert each computed it | 1,558 fewer evaluations of 0.65 ms in the replay |
| A coalition's votes extend a known sum, instead of being summed again | Linear instead of quadratic in the sellers; the sums were 1.0 s of the replay's 70 |
| The logistic pilot's offset is computed once a profile | Not timed alone |

Together, alternately on a busy machine, in CPU milliseconds a quote: 92, 77 and 85 before, and 78, 74
and 76 after. That is about 10%, and inside the noise in the second pair. Rounding differs, and the
surrogate's training amplifies it: predicted gains moved by 0.02 points on average and 0.4 at most.

A task's baseline is up to four independent fits, which are now parallel jobs. That saves no CPU time
and shortens the wait. Threads in one worker would have hidden their cores from the scheduler.

## Not done

- **Fewer steps or fewer solo estimates.** A third of a new task's cost is the screening estimate that
  decides whether each named seller is harmful. Narrowing the range in which the proxy is distrusted
  would save it, but harmful lines are already above their limit. Fewer surrogate steps need a new
  calibration.
- **Evaluating a network in blocks of 512 rows** gained nothing at 2,700 rows and 17% at 12,288.
- **Training a wide baseline in the span of its rows** is not the same training, because Adam scales
  each coordinate.

## The estimator with pilot-labelled surrogates

`benchmarks.load.replay` ran four tasks of 25 quotes on 100 sellers. All nine versions ran side by side, three times, on
an overloaded machine, so a difference under 10% is within the noise. Each row adds one change to the row above.

| Change | CPU ms a quote | Its own gain, from the means |
| --- | --- | ---: |
| None | 408, 452, 430 | |
| 12 MiB of recent results in the worker | 385, 429, 435 | 3% |
| A seller's Cholesky factors stored with its profile | 385, 387, 415 | 5% |
| Logistic surrogate compiled, in blocks of 512 rows that weightings share | 253, 274, 265 | 33% |
| Compiled softmax and argmax in the row model | 228, 235, 274 | 7% |
| Cached Shapley values and beam search | 228, 259, 270 | None; a search fell from 47 to 31 ms |
| Hill climbing over the buyer's share | 213, 215, 216 | 15% |
| A seller's solo test tries pooled weighting first | 159, 195, 196 | 15% |
| The division by gain is tried first | 176, 188, 191 | None; 3.9 estimates a mix instead of 5.0 |

On 267 mixes, the gain had in effect one maximum along the buyer's share: hill climbing lost at most 0.002 points on
average for any kind of task. With twelve tasks, one run each, all changes took a quote from 281 to 120 ms, and from 540
to 223 at 768 features.

Timed alone, once: a stack of five sources fell from 7.9 to 0.8 ms, an accuracy from 81 to 10 microseconds, and an AUROC
from 564 to 140. Adam's compiled update is bit-identical, and its gain was within the noise. So was that of
reading the residual columns with our kernel: a first search at 768 features took 1.67, 1.08 and 0.98 s before, and
1.29, 1.15 and 0.86 after.

Ordinary Numba vectorizes a loop along the rows, but not a call to `exp` or `log`, so those are polynomials. For a
product with eight classes, a 2 by 4 tile on blocks in cache took 118 microseconds where the BLAS took 224.

### The answers

The predicted gain moved by 0.065 points on average at 64 features and 0.086 at 768, **over the limit of 0.05**. The priced gain
moved by 0.003 and 0.013. At 64 features, MLP tasks with optimized weighting moved by 0.21 and all others by 0.02.

Optimized weights depend on each seller's screening gain. A change of that gain in its third decimal moved a row count by
one, which redrew the surrogate's whole sample, as another seed would. Another processor would do the same. The gains are now
rounded to half a point first. That rounding is itself one redraw: alone, it moved a sample of 104 quotes by 0.07.

### What failed

- **A fused MLP step** changed the rounding of the baselines and free models. Training amplified that to a mean change of
  0.14 points, and 2.5 at most, for 22% of a new training set's time. It was removed. Using it for the surrogate alone
  would need two implementations of one gradient.
- **The first comparison of processors** showed changes of up to 3.9 points. The replay had refitted the public transform,
  whose trailing directions depend on rounding, and then used evidence from the other one. Nodes share the published transform.
