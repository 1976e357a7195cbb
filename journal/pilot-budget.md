# Pilots from less budget, and what else adds to a delivery

## Problem

The first pilots took rho 0.56 at every size, and a [simulation's mixture](release-designs.md) needs 0.16 of that. A prototype promised more value from a
new MLP trainer, a full-batch linear pilot, longer distillation and shrunk class priors.

Unless stated, figures are accuracy points of one seller's fusion over the free ensemble, for two buyers' validation and test rows, with simulated noise and one seed.
They come from throwaway scripts around the product's trainer. A seed moves a real market's figure by 0.1 to 0.3.
Tuning used `gtsrb`, `cifar10`, and the synthetic markets that are not marked as held out.

## Result

The pilots are cheaper, but **deliveries on held-out real sets did not improve**. `benchmarks.delivery.value` on the five markets of [pilots.md](../docs/measurements/deliveries.md#value):

| Share of pooled training's margin; accuracy, balanced | Before: logistic | MLP | After: logistic | MLP |
| --- | --- | --- | --- | --- |
| One large seller | 1.27, 0.83 | 0.88, 0.73 | 1.21, 0.68 | 0.86, 0.74 |
| A large buyer | 0.77, 0.57 | -0.21, 0.40 | 0.71, 0.51 | 0.05, 0.35 |
| Four small sellers | 1.17, 0.43 | 0.69, 0.83 | 1.16, 0.40 | 0.64, 0.61 |

With the old pilots and all else new, the first row is 1.23, 0.85 and 0.85, 0.75. Over three seeds and six held-out sellers, the new pilots lose
0.09 / 0.21 points on logistic / MLP tasks, and 0.23 / 0.12 balanced. That is 4 to 8% of the margin, and is the mixture's price.

## The MLP trainer

| MLP tasks | Old, rho 0.56 | New | Its rho |
| --- | --- | --- | --- |
| Seven markets, 25,000 rows, two seeds | 1.14 | 1.09 | 0.40 |
| `hypercube-wide0`, `manifolds-wide0`, `dermatology-tall0`, `teacher-tall0`; 290,000 to 690,000 | 2.2, 1.0, 6.8, 1.0 | 2.4, 0.8, 8.0, 1.1 | 0.30 to 0.14 |
| Held out: six markets, 20,000 | 0.99 | 0.90 | 0.40 |
| Held out: the same, about 100,000 | 2.47 | 2.47 | 0.40 |
| Held out: `shells-tall0`, `trees-tall0`, `modes-wide1`, `spherical-tall0`; 300,000 to 825,000 | 0.5, 0.7, 11.3, 3.7 | 0.3, 0.8, 13.9, 4.3 | 0.29 to 0.14 |

The rows up to 100,000 are from versions shortly before the last. The trainer breaks even at 100,000 rows. Nothing beyond 825,000 was run.

A ReLU network is homogeneous, so the prototype's unit rows only change the units of the step and the clip norm. All of its gain was reachable from the exchange's
side, and nodes of 0.3.0 run the new plans unchanged. On four tables of 140,000 to 300,000 rows, at rho 0.3:

| Trainer | Points |
| --- | --- |
| Old; at rho 0.56 | 4.30; 4.60 |
| The prototype; with 128 units; also without its linear path | 4.78; 4.80; 4.71 |
| Old steps in larger batches, 20 epochs | 3.88 |
| Steps about 7 times as long, 32 a round, more decay | 4.60, but `teacher` fell from 0.9 to 0.2 |
| That, with a warm-up in each round (kept) | 4.56, and `teacher` 1.0 |
| Very long steps, 16 a round: with warm-up; Nesterov momentum; momentum kept between rounds; 32 steps instead | 4.11; 4.20; 4.47; 4.55 |

Thirty epochs in batches of 12,288 beat 24 in batches of 6,144 by 0.2, through amplification. Another whitening, a cold start, a shorter average and
shrinking the hidden layer's singular values between rounds gave nothing.

**I expected the wide non-linear families to need better pilots. They do not.** On a seller's own held-out rows, the old pilot of 100,000 rows scored 76.3, 70.5 and 94.2 on
`hypercube`, `manifolds` and `factors`, and non-private full-width training 77.3, 71.4 and 94.3. On the first two, both fall to 41 to 60 on buyers' rows.
So what a wide mix gains is probably invariance to the site, which no solo pilot can show.

Before a refit, the fast estimate's MAE went from 1.85 / 2.73 to 1.77 / 2.75 on six real markets, and from 1.43 / 1.59 to 1.39 / **2.08** on six synthetic ones.
One wide pilot there had only 15% of its units active, so the step's limit now falls with the width. That check was not repeated.

## The linear pilot

| Five real sellers, logistic / MLP | Points |
| --- | --- |
| Both pilots at rho 0.56; at 0.40 | 4.94 / 4.60; 4.81 / 4.47 |
| The linear pilot alone at 0.40; full-batch | 4.89 / 4.37; 4.98 / 4.44 |
| The MLP's residual path started from the linear pilot | 4.82 / 4.45 |

Dropping the MLP gains nothing overall, so no market chooses. Full batches add 0.09 for over twice the linear pilot's time; 40 epochs at 20,000 rows are the compromise.
Both pilots together take about 3% longer in simulation at that size, and 20% from 300,000 rows. Half the clip norm gained 0.09 but no log loss, and biased the class shares, so it was dropped.

## Unsketched classes

The fusion [added the pilot's logits](stored-counts.md) for such a class. It now also weights the free logits there, fits both without their means, and gives the class a precision
in a mix, where the corrections had added up. On 43-class `gtsrb`, accuracy / balanced, test rows:

| | Without these classes | Added logits | Kept |
| --- | --- | --- | --- |
| One large seller | 11.8 / 10.6 | 11.8 / 10.6 | 12.1 / 11.4 |
| Three small sellers | 3.4 / 2.2 | 4.4 / 1.3 | 5.3 / 5.9 |

On three held-out markets of 8 to 19 classes, the change was +0.01 / -0.06. No held-out market with dozens of classes was run.

## Class priors

The prototype's chi-square gave `gtsrb`'s two buyers 3.8 and 0.4 test points. But it would override a validation set whose class shares differ from the training set's on purpose.
The task's design effect, which reads features, gives 2.8 and 0.3, and the free ensemble 1.8 and 1.1. Every other market changed by under 0.1.

## Distillation: not changed

The loss of the teacher's expected accuracy on test rows:

| Steps; synthetic rows | 3,000; 98,000 | 9,000; 98,000 | 9,000; 295,000 | 30,000; 393,000 |
| --- | --- | --- | --- | --- |
| Four non-linear tasks | 1.14 | 1.12 | 1.10 | 1.12 |
| Three real tasks | 0.09 | 0.11 | | |

Temperature, weight decay, whitening, a lower rate and other synthetic rows gained at most 0.2 on any task. Longer training brought some students' units closer to the pilots'.

## Training jobs: not run more often

What an MLP job at rho 0.055 adds to the fusion:

| Purchase | Accuracy | Balanced |
| --- | --- | --- |
| Nine single sellers of 230,000 to 825,000 rows | 0.05, at most 0.18 | 0.27, at most 1.18 |
| The same, continuing the seller's pilot | 0.21, at most 0.77 | 0.27, at most 0.96 |
| Four mixes of 4 or 5 sellers, test rows | 0.16, at most 0.37 | |
| The same in 64 rounds | 0.22, at most 0.53 | |

No kind of purchase gains a point, so the conditions for a job stay. Logistic jobs and larger budgets were not run. A joint MLP's steps follow its strongest participant's
signal: with the combined signal, the job alone scored up to 1.9 points less than with 0.4 of that step.

## Outcome audits

Better pilots gain more for each doubling, and honest audits of large sellers came within 0.5 points of failing. Their pilot now has the solo pilot's steps on
4 million samples, and the allowance for a large MLP is 2.5 points a halving. One honest seller of 24 classes failed on sensitivity, by losses of up to 38 points.
Its audit was barely informative: about one effective row a parameter.

## Left open

Evaluating the MLP pilot also on rows that are translated to the seller's mean added 0.07 on real sellers and 0.2 on synthetic ones of 100,000 rows.
It costs a second forward pass for each seller and task. A full transport map lost 0.1.
