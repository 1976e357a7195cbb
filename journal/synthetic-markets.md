# Making the default market hard

## Problem

The exchange sees each seller as one Gaussian a class. A generator that draws one Gaussian a class
would make the estimator look exact. The default market must be one where a linear model saturates
early and an MLP keeps gaining well past 20,000 rows, so that the estimate depends on pilots and
on extrapolation.

## Options tried

Each row is one seed: a buyer with 500 rows plus clean rows pooled from four other sites, a
128-unit MLP with 8 epochs at a constant learning rate, and 5,000 validation rows. Accuracy in percent.

| Modes a class | Latent width | Mode deviation | Encoder width | Logistic, 200,000 rows | MLP, 20,000 | MLP, 200,000 | MLP gain |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24 | 20 | 0.75 | 96 | 71.2 | 81.6 | 83.9 | 2.3 |
| 48 | 24 | 0.72 | 96 | 64.6 | 75.2 | 77.9 | 2.7 |
| 48 | 24 | 0.60 | 96 | 68.5 | 80.7 | 84.7 | 3.9 |
| 96 | 24 | 0.55 | 96 | 68.8 | 77.8 | 81.5 | 3.6 |
| 64 | 28 | 0.62 | 64 | 60.0 | 75.6 | 79.4 | 3.8 |
| 48 | 32 | 0.75 | 64 | 65.7 | 74.3 | 77.9 | 3.6 |
| **32** | **32** | **0.85** | **64** | 57.7 | 73.6 | 78.2 | **4.6** |

The spread of the class centres also fell from 0.4 in the first row to 0.25 in the last.

The first guess was that more modes would be enough. Doubling them added only 0.4 points, and 96
modes did no better than 48. The likely reason is that the 128-unit network, not the row count,
becomes the limit. Fewer modes in a wider latent space gave the largest gain, and were chosen.

For the `teacher` family, the frequency of the labelling network decides the difficulty. At 1.3, 1.5
and 1.7 the MLP gained 1.0, 1.2 and 3.8 points from 20,000 to 200,000 rows. At 1.7, clean rows from
other sites cost the logistic model 10 points, so 1.5 was kept: that family tests small gains and a
boundary without clusters. In `spherical`, both models gain from 20,000 to 200,000 rows (logistic 3.8,
MLP 5.2), because 24 long-tailed classes in 256 dimensions need many rows.

## Partitioning real data

Fashion-MNIST has 70,000 rows. Split without overlap, 24 sellers would hold 2,000 each, a tenth of the
smallest clinic, and privacy noise would dominate. So the benchmark lets sellers share rows with each
other. The cost is that a mix has fewer distinct rows than its size says, which the estimator cannot
see. Buyers and the reference set never share a row with a seller.

## A held-out family

`histogram` was written after the estimator's tuning had ended, and its parameters were never changed
after a quote was seen. It was worth having: the MLP's error there was 4.0 points, against 1.2 to 2.4
on new seeds of the families used for calibration, and interval coverage was 47%. New seeds of a known
family alone would have overstated the accuracy.

## The cost of ground truth

The first plan gave every market 6 buyers and 7 candidates. An MLP truth took 76 s on average in the
default market on the shared machine, and one exact 4,000 x 1,000 transport problem for the projektor
comparison took 2.3 s. Before any quote was taken on those markets, the wide ones were given smaller
sellers and fewer candidates, and transport problems were thinned to 1,000 x 1,000 (0.36 s). Quoting
every subset of a small candidate set lets one set of truths serve the error tables, exhaustive search and
the test for harmful sellers, whatever the estimator chooses.
