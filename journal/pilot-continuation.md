# Continuing a pilot after each append

## Problem

The first design ran new solo pilots, from the sketch, each time a listing doubled. On a cluster, a
clinic that grew from 20,000 to 50,000 rows in three appends was then priced at 62% of a fresh
enrollment. The target is 80%.

We first suspected the sketch: four noise terms, and class weights that lose a count margin in each
segment. An ablation in one process (six `dermatology` seeds, MLP tasks) showed that the pilot was the cause.

| Evidence for 50,000 rows | Priced gain, points |
| --- | --- |
| Fresh sketch and pilot; with another fresh sketch | 2.15; 2.19 |
| Four summed sketches, fresh pilot | 2.17 |
| The same, weighted by noisy instead of tested counts | 2.13 |
| Fresh sketch, pilot on 40,000 rows with 46% of the budget | 1.69 |

## Options

Prototype figures: the pilot's own accuracy, for a table that grows by 25% at each of six appends. Each
generation spends 60% of what each row has left. A cell is the mean loss, in points, against a fresh
pilot on the same rows: just after an append, and just before one.

| Schedule and start | `dermatology`, MLP, 4 seeds | Fashion-MNIST, MLP, 3 seeds | Fashion-MNIST, linear |
| --- | --- | --- | --- |
| At each doubling, from the sketch | 0.8 / 1.3 | 0.9 / 1.3 | 0.4 / 0.6 |
| At each doubling, continued at 0.7 of the learning rate | 0.5 / 1.1 | | |
| At each append, from the sketch | 1.4 / 1.7 | | |
| At each append, continued | 0.1 / 0.6 | 0.5 / 0.9 | 0.3 / 0.5 |
| **At each append, continued at half the learning rate** | 0.2 / 0.6 | 0.3 / 0.7 | 0.2 / 0.3 |
| At each append, continued, then averaged with its start | 0.1 / 0.6 | 0.4 / 0.7 | 0.0 / 0.2 |

More frequent pilots alone make things worse, because each has less budget. Continuing them lets the
generations' information add up. Averaging is about as good as the shorter step, but the label counts
would then describe another model than the stored one, so we took the shorter step.

## On a cluster

The same clinic first reached only 74% of the fresh price (six runs), where a simulation gave 91%. A
generation was due at 1.15 times the last one's rows, but an erasure had lowered the credited rows by 10%,
so the last append started none. Comparing the enrolled sizes gave 83%; the estimator was also refitted
between the two measurements.

Subtracting the count margin once instead of once a segment changed no price. One cost remains: a class of
1% is too small for most appended segments, so about 190 of its 480 rows were in the summed sketch.

## Weight decay erased the earlier generations

After five years on a cluster, the smallest clinic kept 67% to 73% of the fresh price. Prototype figures from
one process follow: six `dermatology` seeds, 192 quotes, just before the sixth and seventh append, each as a
share of the price of a fresh enrollment that includes the buffered rows.

| Evidence | Price | MLP prediction, points |
| --- | --- | --- |
| A fresh enrollment of the listed rows; another one | 0.903; 0.901 | -0.50; -0.59 |
| That, with the summed sketch | 0.862 | -0.86 |
| That, with the continued pilots instead | 0.762 | -1.69 |
| Both | 0.733 | -1.99 |

By arithmetic, the generations add up to 0.45 of a fresh pilot's rho, and no share of the budget gives more than
0.51. That explained about half of the pilots' loss. The rest was the weight decay of each generation, which shrank what
the others had learned. The last column is the delivered MLP gain against a fresh pilot, on four real markets after five appends.

| Budget share, step length, decay | Price | Real embeddings, points |
| --- | --- | --- |
| 0.6, 0.5, full (before) | 0.733 | -0.97 |
| 0.6, 1, full | 0.728 | |
| 0.6, 0.5, none | 0.853 | |
| 0.6, 0.8, none | 0.857 | |
| 0.4, 0.7, none; with 1.4 times the clip norm | 0.881; 0.879 | -0.99 |
| 0.4, 0.45, none | 0.859 | -0.90 |
| 0.4, 0.3, none | 0.817 | -0.90 |
| 0.4, 0.35, 0.6 of it | 0.768 | -0.87 |

We kept the half step, without decay, since 0.7 lost 0.5 points on four synthetic markets. The share is 0.6 times the root of the
mean row weight: about 0.45 at steady growth, and 0.6 after a very large append.

| Also tried | Result | Why it is not used |
| --- | --- | --- |
| Segments at 12.5% growth, with a share of 0.25 | 0.855 to 0.905; 0.867 to 0.878 with a new camera | 36 segments to 2,000,000 rows, and rare classes wait longer than they can be counted |
| No decay in a first pilot | 7% more price on these seeds | 0.14 points less on six real markets |
| Twice the linear pilot's step; and twice its clip norm | 0.04 and -0.01 points on eight synthetic markets | 0.06 and 0.11 less on the real ones |
| A third more rho in a first pilot | 0.1 points on the real markets | It halves what is left for later generations |
| Whitening both layers' errors before clipping, by their covariance on Gaussian rows | 0.3 points of the pilot's accuracy at 20,000 rows, and 0.7 at 65,000 | It helps fresh and changed listings alike, costs a further product a row, and was not tried on real embeddings |

## The short run in the test suite

Without its margin, the cluster test's error ratio was 0.94 to 1.31 in six runs, and then failed at 1.56. Pooling three
clinics gave 1.07 to 1.52. Both errors are only about 0.5 points there, and one noise draw moves all of a clinic's quotes together. So that test
keeps its margin on the error but not on the price, and a seeded test in one process asserts both targets.
