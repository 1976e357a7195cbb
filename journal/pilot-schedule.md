# When pilots run, and who pays

## Problem

A patient has rho 0.93 for all pilots. Three equal generations of 0.27 leave a new listing with under half
of the budget that its pilots used to have, and many listings never double.

## Options

A row whose contribution is weighted by w pays at most w² of a session's cost. So every batch can pay the
same share of what it has left, and new rows contribute at their full budget beside old ones.

Delivered points of accuracy over the free model, for an MLP task on Fashion-MNIST and CIFAR-10, just after
each generation. One seed, with simulated noise:

| Division | 15,000 rows | 30,000 | 60,000 |
| --- | --- | --- | --- |
| A fresh enrollment at 0.56 | 2.03 | 3.05 | 3.89 |
| 3 x 0.27 | 1.72 | 2.77 | 3.64 |
| **60% of each batch's remainder (kept)** | 2.03 | 2.86 | 3.62 |
| 80% of it | 2.15 | 2.88 | 3.61 |

A share needs no counter and never exhausts a batch. 80% would halve what outcome audits can spend.

## Joint pilots were removed

Each cost four large sellers a quarter of their remaining budget, and their gain had never been measured.
Delivered points for two or three sellers, mean of three real and three synthetic markets:

| Evidence, with each seller's rho | Accuracy | Balanced accuracy |
| --- | --- | --- |
| Solo pilots at 0.56 | 7.06 | 8.62 |
| Joint pilots at 0.56 | 6.66 | 7.99 |
| Solo pilots, and a joint one at 0.09 | 7.09 | 8.44 |

Joint training won on one market of the six, by 0.3. Each seller adds its own noise either way, and only
solo pilots let a task weight the sellers separately.
