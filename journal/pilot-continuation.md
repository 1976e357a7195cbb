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
