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
