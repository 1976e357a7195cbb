# The logistic surrogate's solver

With 256 features and 24 classes, a surrogate took 400 to 650 ms and did not converge. Counts are
gradient evaluations for six mixes of the spherical family.

| Solver | Evaluations | Result |
| --- | --- | --- |
| Stein gradient, line search on the quadrature loss | 75 to 198 | The two disagree slightly, so the search stalled |
| Line search on the slope alone | 62 to 121 | Every step overshot for classes that the seller lacks |
| Plus the penalty in the preconditioner, by a generalized eigenbasis | 87 to 141 | Fixed dermatology (121 to 12 evaluations), not this family |
| Plus the usual L-BFGS rescaling | 21 to 97 | Sometimes took huge steps: one error of 12.7 points |
| Exact derivative of the quadrature, through the Cholesky factor | 7 to 47 | Smooth, but it overfits the points: errors about a point larger on Fashion |
| Stein gradient, rescaling that only shortens steps, both tests in the search | 15 to 51 | Chosen; errors as low as any above |

Raising the quadrature from 192 to 1,600 points or more changed no score by over half a point on
dermatology or Fashion. The mixes of those two families take 2 to 28 evaluations.
