# The cost of a profile with many classes

## Problem

A `diagnosis` seller's profile took 4.6 CPU seconds, so 400 took half a core-hour at each upgrade and each refit of the prior. With stored counts, everything was built twice.
In a single build, 69% was the logistic surrogates, at 19 ms an evaluation and 46 evaluations a fit, and 16% was eigendecompositions.

## Result

CPU seconds and MB, from `benchmarks.search.profiles`, in one run of each release on a busy machine. An earlier run of `diagnosis` gave 3.9 and 0.9 s.

| Market | 0.5.0 | Now |
| --- | --- | --- |
| `wide`, 4 sellers | 0.175; 0.51 | 0.095; 0.50 |
| `diagnosis`, 4 sellers | 4.6; 6.2 | 0.82; 4.7 |
| 100 equal classes, 1 seller without pilots | 4.1; 4.5 | 0.85; 4.5 |

On 44 sellers and 10 tasks of `diagnosis`, the test margin of 180 answers changed by +0.01 points, and by -0.02 to +0.08 for each kind of request (`benchmarks.search.runner`).
The predicted gain of 52 equal mixes moved by +0.01 on average, and by 0.11 in absolute value. The error against true gains was not measured again, and no constant was refitted.

## Changes

The gains are from profiles of the same sellers, and not from separate runs.

| Change | Its own gain |
| --- | --- |
| A class without rows has no integral, factor or root | The surrogate's cost falls with the listed classes, 32 of 60 here. 0.8 MB |
| One class at a time, with a compiled softmax, one product for each antithetic pair and a symmetric one for the Hessian | 0.32 to 0.17 ms a class and evaluation |
| The tolerance grows with the classes, and the second and third fits start from the previous one | About 35 to 19 evaluations a fit |
| The stored profile shares what does not depend on the counts | Three fits instead of four, two denoisings instead of four, and 0.7 MB |
| A Cholesky factorization shows whether an eigendecomposition is needed, and that runs in float32 | A denoising takes 18 instead of about 190 ms |

## What failed

Three sellers, by the surrogate's balanced accuracy on a buyer's rows:

| Attempt | Result |
| --- | --- |
| 192 quadrature points instead of 512 | From 0.35 points better to 0.6 worse, and 0.2 worse on average. The loss of an accurate model lies in the tails, which few points miss |
| 128 or 64 points | Up to 1.3 points worse, and more evaluations |
| Starting from the linear discriminant | 30 to 39 evaluations instead of 19 to 24: it is overconfident. Half of it saved one |

## The limit

At 60 classes and 128 columns, one class's evaluation has 7.5 MFLOP of products, or 0.083 ms at 90 GFLOP/s. It takes twice that, and the fits are now about half of a build.
The rest is a dozen steps of under 0.1 s each: roots, the quadratic classifier, the teachers' calibration and the pilots' checks. The whole build's limit was not counted.

A profile still has dense class axes in its table's masses, its teachers and its quadratic classifier, because the estimator's kernels read them.
