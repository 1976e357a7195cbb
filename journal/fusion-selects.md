# The fusion selects, and few mixes are estimated

## Problem

In 0.5.0 the estimator tested each named seller, ranked a search's finalists, and priced up to 300 mixes for a budget.
With 60 classes one estimate took 0.3 s, so a ranking and a search within a budget took 26 CPU seconds among 60 sellers, and a target another 23.

All figures are from `benchmarks.search`, on a shared Zen 5. A **margin** is the undistilled fusion's score on test rows, less the free ensemble's, in points.
The tuning markets have 60 to 64 sellers: `wide` (768 features, 8 classes), `dermatology` and `imaging` (narrow), and that of `wide` with 1,024 features and 60 Zipf classes.

## The objective

These are margins of forward selection among 24 sellers, on 16 tasks of each market, for at most 1, 3 and 6 sellers.

| Objective | `wide` | `dermatology` |
| --- | --- | --- |
| 0.5.0: three quarters of it the pooled gain | -, -, 4.04 | -, -, 6.43 |
| The metric, with a beam of 3 | 2.43, 3.56, 3.94 | 4.19, 5.89, 6.59 |
| Log loss | 2.71, 3.85, 4.26 | 4.37, 6.42, 6.86 |
| Log loss, with a beam of 3 | 2.71, 3.90, 4.28 | 4.37, 6.42, 6.85 |
| Log loss, among 12 sellers | 2.70, 3.82, 4.19 | 4.24, 6.22, 6.62 |
| **The label's probability at half the temperature** | 2.76, 3.85, 4.44 | 4.38, 6.36, 6.88 |
| That at a quarter | 2.50, 3.85, 4.42 | 4.39, 6.14, 6.98 |

The metric itself fits the validation rows, which explains why a prototype that maximized it lost 0.2 points. A beam adds nothing to a smooth objective.

## What replaces the solo test

The estimate of each seller alone did three jobs. Two cheap measures of 512 sellers and tasks in each market predict it:

- The **teacher gain** scores the seller's teacher and the baseline, mixed by their local densities. Its rank correlation with the solo estimate was 0.81 to 0.99, except for two of the four wide MLP tasks (0.53 and 0.65).
- **Purity** reads only audited class means. Below 0.3, 99% of the sellers failed the solo test, and from 0.3 to 0.5, 76%.

| Job | Now |
| --- | --- |
| Keep a harmful table out of a mix, whose estimate would hide it | The teacher gain must be positive, after a shift that one estimate of the best teacher gives. With a purity under 0.5, it gets no shift |
| Floor the cap at the best seller's | One estimate, of the best teacher, and only if the mix's cap binds |
| Divide optimized weights | The teacher gains divide them |

Optimized predictions were 5.32 and 8.18 with solo estimates, and **5.25 and 8.17** with teacher gains. Choosing the buyer's share by the teachers too gave 5.05 and 7.81,
and a fixed share of 0.3 gave 4.56 and 6.86, so the buyer's share needs more.
For MLPs the teachers' choice lost only 0.03 and 0.10, and is kept. A logistic task climbs on its surrogate's uncorrected score, which lost 0.00 and 0.08.

The first design tested only purity. Its named mixes were 0.04 to 0.1 points better, but the cheating benchmark showed the cost: a repeated record, poisoned pilots and borrowed pilots
earned shares of honest mixes, of up to 9,100 cents, where the solo test had paid nothing. Their purity was 0.65 to 1, but their teacher gains were negative.

## Budgets

The wrong guess was that a price follows the fused score. Under a binding budget, the cap lowered 56 to 73% of the prices of 0.5.0, by 0.9 to 2.5 points on average:
the best affordable mix is one that delivers much and gains little in pooled training. That is why the prototype's bisection lost 0.4 points.
So the candidates include forward selections without the best teachers, whose caps are low.
With five of those alone, budgets of 70% lost 0.06 to 0.15 points, because they spent too little. A sixth and three disjoint selections made that -0.08 to +0.13, for 25 to 40% more time.

Candidates are fixed before the budget is read, as [before](targets.md), so a budget reveals nothing new. Each has two lower bounds on its price: the reserve, and its best teacher's cap.
A request prices candidates in the order of those bounds, until the rest cannot win.

The neighbors of the curve's mixes are no longer searched. With nine sellers and 600 validation rows, the curve is 0.45 validation points below the enumeration.

## Results

[Performance](../docs/measurements/performance.md#rankings-searches-and-quotes) has two held-out markets. On the three narrow and wide tuning markets, budgets were -0.08 to +0.23 points from 0.5.0,
but on the held-out `wide` market they were 0.15 to 0.35 lower, with standard errors of 0.11 to 0.21. That misses the aim of 0.1. More candidates would probably close it, at more time.

`python -m benchmarks.cheating.sellers --in-process --seeds 110 111 --families dermatology teacher` ran on the same evidence in both releases. No cheat's excess gain changed.
Two earned more: jitter of 0.1 went from 146 to 148, and interpolation from 136 to 139. The others earned the same or up to 2 less, as the honest control did.
