# Compiled MLP training, and the cost of a new task

## Problem

New training rows cost 4.1 s for an MLP task of 64 features and 27 s at 768. A step in NumPy spent 40% of its time
outside the matrix products, and the BLAS packed both operands of each small product.

## The kernel

A 4 by 4 tile of coefficients stays in registers while a loop of constant length runs along 64 hidden units. All products but
the logits have that form, so a batch's rows are only copied, never transposed. The blocks that evaluate stored models are
column-major, which would cost a transposition for each batch. The two layouts share their tile operations.

| Product of 64 by 64, one run each | GFLOP/s |
| --- | ---: |
| A loop over a tuple of the tile's four rows | 38 |
| Four explicit statements, 32 / 64 / 128 units wide | 153 / 172 / 179 |

A step of 64 rows, 64 features and 128 units takes 25 microseconds: 14.6 for the two large products, 4.4 for the output layer,
2.5 for Adam, 1.0 for the softmax and 0.7 for copying rows. A 4 by 4 tile for the logits gained under 0.4, and was not kept.

Hidden units are padded to a multiple of 64. Adam amplifies any gradient, however small, so a padding unit has a bias of -1e9 and never activates.

## Each change

CPU time for one buyer with 930 training and 3,000 validation rows, alternately on a busy machine:

| Change, and what was timed | | 64 features | 768 features |
| --- | --- | --- | --- |
| The kernel: one baseline, ms | Before | 316, 410, 437 | 4,342, 2,128, 2,243 |
| | After | 162, 210, 165 | 1,250, 1,407, 1,662 |
| One eigendecomposition for a search's logistic fits, and a compiled loss: new logistic training rows, ms | Before | 265, 370, 388 | 9,753, 5,069, 6,330 |
| | After | 295, 310, 263 | 1,907, 2,278, 2,463 |
| One validation and standardization instead of three or four: a new logistic validation set, ms | Before | 29, 41, 41 | 646, 408, 448 |
| | After | 26, 26, 24 | 173, 238, 218 |
| All of these: new MLP training rows, s | Before | 3.0, 3.7, 3.9 | 23.0, 19.5, 24.3 |
| | After | 1.5, 1.8, 1.5 | 12.3, 13.0, 12.9 |
| Then batches of 128 for the tuned MLPs | After | 1.2, 1.6, 1.2 | 13.5, 9.4, 12.0 |

The last change is within the noise at 768 features. The tuned MLP's search alone, over 7 real and 14 synthetic markets:

| Steps by rows | Seconds | Test accuracy |
| --- | --- | --- |
| 400 by 256 | 3.3 / 0.61 | 68.0 / 71.2 |
| 400 by 128 (kept) | 1.9 / 0.32 | 68.1 / 71.2 |
| 300 by 128 | 1.2 / 0.26 | 68.5 / 70.9 |
| 500 by 64 | 1.1 / 0.22 | 68.0 / 71.0 |

At 6,144 features, in one run, an MLP task's six jobs took 8 to 20 core-seconds each and its preparation 6.5 more. A new
validation set then took 2.8, of which 1.3 were the spectrum. Its networks exceed one store value, so they are stored in chunks.

## What failed

- Publishing only a training set's first networks: a new metric adds up to 20 candidates, which every other node would train again.
- Whitening only 256 axes for logistic fits of 384 and 512 features took 1.3 s instead of 1.0.
- Solving the linear pilot's start exactly, instead of by 500 steps of Adam, left its accuracy equal. It also put absent
  classes at logits of -35 to -60 instead of -3, from which a continued pilot would have to recover.
- Compiling helpers without their Python and C wrappers did not shorten the first import: 66 s against 64.

## Numba's cache

It is invalidated only by a change to the kernel's own file, so an update could keep running an old helper. A kernel's
cache name now has a checksum of every file that it calls into.
