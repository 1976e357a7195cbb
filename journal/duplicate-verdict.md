# Charging the duplicate test's verdict

## Problem

A node refused its enrollment exactly when the duplicate proof failed. The accounting assumed that this
happens with probability 1e-8, which holds only for well-spread tables. The exchange chooses the
transform, and can make any table borderline. A proof then shows that the table passes for the
projections that it reveals, which a neighboring table may not. So the privacy loss was unbounded.

## Options

The figures are computed for 20,000 rows in eight classes at rho 0.25, in deviations of one excess.
There an honest table's statistic is about 10.1, and the limit was 15.9.

| Option | Outcome |
| --- | --- |
| Charge the verdict to delta as it is | The verdicts of two borderline neighbors differ with a probability far above 1e-6 |
| Waive the test with a secret coin (randomized response) | It ignores the distance between honest and copied tables, so honest sellers would have to fail often |
| Test privately that the table is well spread, before committing | The kernel norm has sensitivity 1, but a margin of only 5.9 for one class: about rho 0.45. It also needs all pairs of rows |
| Drop or jitter near copies | It changes the sketch, and one record can change which others are dropped |
| Move near copies to the spare rows | The sketch is unchanged, but the least set to move is a hard problem on 2,000,000 rows |
| A noisy threshold, calibrated to the worst projections | Sensitivity 0.34. At 4% of rho, about 11 copies would pass |
| The same, calibrated to the mean over the projections | Sensitivity 0.14, and 4.9 copies. **Chosen** |
| The chosen test at 8% of rho | 4.0 copies, and a small seller's second sketch would fall from rho 0.125 to 0.06 |

The first guess was that the old limit had room for the noise. It does not: the node needs 5.5
deviations above its threshold for delta, and 5 below it so that honest tables pass.

A Renyi divergence is an expectation, and the projections are random and independent of the table. That
is why the mean sensitivity is enough. The curve is 0.8% above a Gaussian's at order 4, and 4.3 times
it at order 64.

A class of 32 rows would have set the noise for the whole table. So a class below the mean size is now
measured in the mean size's unit.

## What it cost

- A modified node passes with more exact copies: see the table in [the protocol](../docs/internals/audit-protocol.md#the-private-verdict). At
  20,000 rows, 8 copies were rejected in 20 of 20 trials and 3 copies in none, where most were before.
  Copies with a jitter of 0.2 always passed, so pricing already had to cover any number of copies.
- A first sketch costs epsilon 3.73 instead of 3.64. The first two sketches of a small seller keep
  their rho, and the third gets 0.03 instead of 0.06.

## Two smaller faults

The refusal was sent before the exchange had stored the charge. And fresh noise would have given a
restored node a second draw, so the noise comes from the opening.
