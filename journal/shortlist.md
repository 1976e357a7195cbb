# Shortlisting a large market

## Problem

With 400 sellers and 768 features, a ranking priced every seller for 13 core-seconds. The search after it took another 0.7,
and looked only at the 96 nearest sellers, although distance says little about the gain.

All times are CPU times of one process on a busy Xeon, from `python -m benchmarks.load.replay --buyers b0000 b0001`.

## The proxy

The design was chosen on 88 tasks. They cover both model kinds, every metric, label groups, class weights and both weightings.
The markets are the wide one, and six of 120 sellers with 2,000 to 30,000 rows: `fashion`, `cifar10`, `gtsrb`, `hypercube`,
`manifolds` and `shells`. The **leaders' loss** is the mean screening gain of the best 8 sellers, less that of the best 8 that were screened.

| Screen the first 16 by | Rank correlation | Leaders' loss, points |
| --- | ---: | ---: |
| Distance | 0.26 | 1.72 |
| Size | 0.25 | 1.53 |
| The linear teacher, with pooled class shares | 0.52 | 1.47 |
| The teacher of the task's kind | 0.57 | 1.13 |
| That, on at most 1,024 rows | 0.55 | 1.26 |
| Half way to that teacher, with the validation set's class shares | 0.59 | 0.70 |

No fixed score is good everywhere: size is best on `fashion` and useless on the wide market. So each task fits its own
regression, on the sellers that it has screened.

| Leaders' loss with 26 screenings | Real | Synthetic MLP | Wide |
| --- | ---: | ---: | ---: |
| One round, by two scores and the size | 0.09 | 0.49 | 1.10 |
| Two rounds, with a regression on those three | 0.10 | 0.44 | 0.77 |
| Also a third score, the distance, the operator's gain and the sketch's error rate | 0.05 | 0.37 | 0.56 |
| That, on all validation rows | 0.03 | 0.45 | 0.52 |
| That, on 1,024 rows with the MLP teacher | 0.04 | 0.23 | 0.47 |

- Three rounds instead of two took the wide market from 0.35 to 0.29, in a variant with half the weight on size.
- The MLP teacher would take 24 KB a seller instead of 7, and on paper as much time as 12 more screenings. It was not adopted.
- The first version omitted the sketch's error rate, and lost 1.11 points on wide MLP tasks, and 6.3 on one with sensitivity.
  That rate alone gave 0.25, the class-weighted log counts alone 0.45, and both with the share of missing classes 0.18. The first two were kept.
- Successive halving over rows and an int8 product were not built. The features of 400 sellers take 85 ms. Of these the float32
  product takes 47, against a roofline of about 40. The screenings take 680.

The random sample is chosen by a hash of each seller's ID, so a search that excludes a few sellers screens nearly the same ones.
No result depends on what is cached. The proxy reads only evidence that screening or the reserve reads. It selects who is screened,
and no approximate entry ranks above an exact one.

## Results

In two replays under `cProfile`, a ranking took 0.93 and 0.75 core-seconds, and the first search 0.20 and 0.27.
The 13 and 0.7 before were measured without AVX-512 kernels, which alone gain about 15%.

`python -m benchmarks.load.shortlist --market DIR --buyers b0006 b0007 b0008 b0009 b0010 b0011` ran on 12 wide tasks
that no choice had seen. It screened 35 of 400 sellers. The first entry lost 0.03 points, and the leaders 0.15.
Approximate gains differed from screening by 1.1 points. Their intervals were 1.6 times as wide, and held 99% of the screening gains.

A regret is the points behind the best of the five methods, for at most 4 sellers. The last column is real training with scikit-learn,
on 25 pooled tasks of the three real markets above, whose screening gains had guided the design.

| Regret | Wide: offered gain | Wide: deliverable gain | Real: true gain |
| --- | ---: | ---: | ---: |
| This search | 0.10 | 0.21 | 0.26 |
| The search of the nearest 96 (before) | 1.32 | 0.42 | 0.71 |
| The search after screening every seller | 0.08 | 0.27 | 0.21 |
| Largest first | 4.55 | 5.25 | 2.05 |
| Nearest first | 2.74 | 1.82 | 1.93 |

The two rules may spend the search's price. A price follows the gain, so on the real markets they spent only 77% of it.

For 100 unscreened sellers of those 25 tasks, the approximate interval held the true gain 99 times, and the exact one 98 times.
The mean errors were 2.25 and 2.16 points, and the widths 22.5 and 14.5.

## Budgets and complementary classes

Six random markets of six sellers with 4 to 12 of 12 classes gave 101 budgets. The table counts the searches that were
over a point below the best affordable mix of up to three sellers. The settings were chosen on these markets.

| Search | Count | Largest loss |
| --- | ---: | ---: |
| Before | 18 | 8.8 |
| Only a beam of 10 instead of 3 | 15 | 8.8 |
| Only: a mix does not inherit the loss from classes that another member supplies | 15 | 7.7 |
| Both | 5 | 3.6 |
| Also twice the finalists (kept; 1.6 times the CPU of before) | 2 | 2.2 |
| Also a tolerance of 0.3 points over the budget | 4 | 2.2 |

## What is left

A steady quote took 110 ms under `cProfile`. Its 6.4 estimates took 77, of which 36 were the solo tests of named sellers.
Fusing new sellers took 20, delivered intervals 2, the cache and pickling about 4, and Shapley values 1.3.
So 40 ms needs cheaper estimates. The regression cannot replace a solo test, because a price must depend on no seller outside its mix.

- The check for unsketched classes now ends early if the fit shows none. It fell from 8.9 to 5.5 ms a quote, in one run each.
- One pass over the validation residuals for all new sellers of a mix could save at most 9 ms. It was not built.
- The distance still needs 277 KB a seller in each block. A node without profiles would need a shorter embedding.
- A search that finds no offer still prices every seller.
