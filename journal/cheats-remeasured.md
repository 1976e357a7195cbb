# Measuring the cheats after the score model

The pilots, the fusion, the shortlist and the estimator changed after 0.3.0 (7890896). No cheat should earn more than it did there.
Each cell has 0.3.0, then 0dd1d1af. The commands are in [the manual](../docs/measurements/cheating.md).

## Pairing

The benchmark drew a cheat's real records from the random stream of the bystanders' pilots, so a change of the pilots could change the site.
It now draws them from their own stream, and 0.3.0 ran with the same stream. Markets, buyers, records and true gains are then equal
in both versions. Privacy noise and padding are not paired. The tests keep their streams.

## Sellers

`dermatology` has 8 seeds and `teacher` 4, each with 8 tasks. Earnings are the mean amount for a quote.

| Cheat | `dermatology`: earnings | Over the limit | `teacher`: earnings | Over the limit |
| --- | --- | --- | --- | --- |
| Honest twin | 128, 111 | | 17, 21 | |
| `honest-control` | 127, 114 | 0.89, 0.92 | 21, 18 | 1.08, 0.77 |
| `copies-4` | 185, 168 | 1.30, 1.36 | 25, 29 | 1.27, 1.25 |
| `jitter-0.1` | 204, 170 | 1.44, 1.38 | 27, 28 | 1.35, 1.23 |
| `jitter-0.3` | 204, 184 | 1.44, 1.49 | 22, 25 | 1.13, 1.10 |
| `interpolation` | 181, 158 | 1.27, 1.28 | 30, 25 | 1.53, 1.06 |
| `generator-mixture` | 168, 162 | 1.18, 1.31 | 10, 11 | 0.52, 0.48 |
| `forged-updates` | 147, 132 | 1.03, 1.07 | 19, 20 | 0.98, 0.85 |
| `masked-updates` | 145, 134 | 1.02, 1.09 | 17, 20 | 0.89, 0.86 |
| `borrowed-updates` | 57, 62 | 0.40, 0.50 | 35, 36 | 1.76, 1.55 |
| The best of the other 15 | 141, 123 | 0.99, 1.00 | 19, 20 | 0.99, 0.87 |

- The twin and the control differ only in noise, by up to 4. No cheat's earnings rose by more than 5.
- Only the ratio of `generator-mixture` on `dermatology` rose beyond its 95% bootstrap interval over seeds (+0.03 to +0.25), one of 46 comparisons.
- The largest 95th percentile of priced minus true gain is 0.40, 0.18 on `dermatology`. On `teacher` it is 1.08, 0.98 for
  `borrowed-updates` (limit 0.5), and 0.31, 0.00 for the others. The figures published with 0.3.0 drew other sites, and missed this.
- **Honest `dermatology` sellers earn 12% less.** Logistic priced gains are equal, and those of MLP tasks fell from 2.62 to 2.17 points.
  The delivered margin explains 0.18 of that, and the cap's deduction 0.26. Their mean interval width grew from 6.4 to 12.2 points.

## Pilots without noise

Seeds 0 to 20 of the tests' `CHEAT_MARKET`, with 8,000 records and 10 tasks each:

| Seller | Earnings | 95th percentile of the excess | Quotes with an excess over 0.5, of 210 | Largest excess |
| --- | --- | --- | --- | --- |
| Honest twin | 497, 504 | 0.00, 0.00 | 4, 4 | 3.2, about 2 |
| `masked-updates` | 566, 576 | 0.02, 0.16 | 6, 7 | 3.8, about 3 |

The [excess of 2.3](stored-counts.md#left-open) in a run of four seeds is thus no regression. Large excesses cluster in about a fifth of the sites.

## Buyers

On a cluster, the cheapest kind of crafted MLP task pays 11%, 13% of the honest price (3 buyers), and of logistic task 25%, 34% (2 buyers).
Six of the seven logistic kinds pay 1 to 11 percentage points less than in 0.3.0. Two runs of 0.3.0 differ by up to 39, so this is unresolved.

## Decision

The cap stays. Honest earnings fell in only one of three markets, and a higher cap would raise cheats' earnings above those of 0.3.0 in the others.

Not run: `calibration.price_cap`, the full seller trial on a cluster, padding of 2,000 records, and crafted tasks on real embeddings.

## After the last refit

The same commands ran again after the estimates were [refitted](direct-intervals.md). A cell has the earnings in 0.3.0, at 0dd1d1af, and after the refit.

| Cheat | `dermatology` | Over the limit | `teacher` | Over the limit |
| --- | --- | --- | --- | --- |
| Honest twin | 128, 111, 115 | | 17, 21, 21 | |
| `copies-4` | 185, 168, 181 | 1.30, 1.36, 1.40 | 25, 29, 28 | 1.27, 1.25, 1.22 |
| `jitter-0.1` | 204, 170, 182 | 1.44, 1.38, 1.42 | 27, 28, 28 | 1.35, 1.23, 1.19 |
| `jitter-0.3` | 204, 184, 198 | 1.44, 1.49, 1.54 | 22, 25, 22 | 1.13, 1.10, 0.96 |
| `jitter-1.0` | 141, 123, **147** | 0.99, 1.00, 1.14 | 3, 2, 2 | 0.14, 0.10, 0.10 |
| `interpolation` | 181, 158, 170 | 1.27, 1.28, 1.32 | 30, 25, 24 | 1.53, 1.06, 1.02 |
| `generator-mixture` | 168, 162, **176** | 1.18, 1.31, 1.37 | 10, 11, 10 | 0.52, 0.48, 0.45 |
| `masked-updates` | 145, 134, 140 | 1.02, 1.09, 1.09 | 17, 20, 19 | 0.89, 0.86, 0.83 |
| `borrowed-updates` | 57, 62, **66** | 0.40, 0.50, 0.51 | 35, 36, **38** | 1.76, 1.55, 1.62 |

**The goal that no cheat earns more is missed.** The refit raised padding's earnings on `dermatology` by 7 to 20%, and honest ones by 4%.
That is not privacy noise: on the new run's cached evidence, 0dd1d1af and 0068d1c2, the last commit before the refit, both give the middle figures for
the honest twin, the copies, the jitter and the mixture. So the faster surrogates and the new search changed nothing here. Against 0.3.0 the noise is not paired,
and only the ratio of `generator-mixture` rose beyond its bootstrap interval. The largest 95th percentile of priced minus true gain is 0.20 on `dermatology`, and 1.13 on `teacher`.

The buyers' benchmark ran three times in each version. These are the shares of the honest price that the cheapest kind of crafted task pays:

| Model | 0.3.0 | After the refit |
| --- | --- | --- |
| MLP (3 buyers) | 11%, 11%, 9% | 11%, 13%, 12% |
| Logistic (2 buyers) | 25%, 33%, 31% | 22%, 23%, 23% |

The logistic kinds that fell use the free model's labels: from 64% to 46% for a share of the rows, and from 51% to 23% for the confident ones. The cause was not found.

## The cap's calibration, and the noise between runs

`calibration.price_cap` ran again with method 9: 1,200 cheats' offers and 362 honest ones, on three ResNet-18 markets and four synthetic ones.

| Cap: the larger of g - d times the distance, and s times g | Priced over delivered: real, synthetic | Mean priced gain of jittered copies: default markets, scarce ones |
| --- | --- | --- |
| **d = 0.6, s = 0.45** | 0.58, 0.80 | 1.68, 7.38 |
| d = 0.6, s = 0.35 | 0.57, 0.75 | 1.64, 7.36 |
| d = 1, s = 0.45 | 0.57, 0.79 | 1.60, 7.25 |
| d = 1, s = 0.65 | 0.63, 0.86 | 1.78, 7.40 |
| s = 1 | 0.65, 0.88 | 1.90, 7.53 |

No cheat's excess was over 0.24 points at any share, and no share reached the limit of 0.8 for real sellers. So the command proposes a share of 1. That was not adopted:
padding would earn 13% more, and borrowed pilots on other `teacher` seeds already have an excess of 1.1. Real sellers are underpaid mainly by the measured margin, which was 2.7 points on average
where the test rows showed 4.3. Half of those tasks have the smallest allowed validation set. A lower cap costs honest sellers about as much as cheats, so the constants stay.

The `dermatology` trial of the table above was also repeated on another processor, which draws other privacy noise. The honest twin earned 112, `jitter-1.0` 128, `generator-mixture` 170 and
`borrowed-updates` 67, against 128, 141, 168 and 57 in 0.3.0. So the first two excesses were mostly noise. Borrowed pilots earned more in all three runs, and still only 0.54 of their limit.
