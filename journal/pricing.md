# Pricing and search

Current figures are in docs/measurements/cheating.md and docs/measurements/accuracy.md. Unless stated, the figures here are in
process, on the tuning markets (seeds 1 and 2), in accuracy points. "Net gain" is the gain beyond
the public reference set's.

## The current rule

The sections from "The first reserves" on describe earlier rules. The figures here are from
`benchmarks.pricing` and `benchmarks.cheating.sellers`, on other markets and seeds than the docs report.

**Checks.** The panel of sellers made prices depend on unrelated listings, and took hard real labels for
noisy ones. The checks now compare the validation set with the buyer's own training rows:

| Model that compares them | Honest sets flagged | Half of the labels shuffled: detected |
| --- | --- | --- |
| Half of the training rows and the reference set | 6 of 144: other images of one GTSRB sign leak | 36 of 48 |
| The reference set alone | 1 of 204 | 44 of 68 |
| Half of both sets | 1 of 204, but 8 of 68 class-balanced sets | 44 of 68 |
| The reference set alone, or a smaller excess with an error floor (**kept**) | 2 of 204, and 3 of 68 class-balanced sets | 51 of 68 |

That comparison included most of the corpus's real markets, so the docs' count of flags is not held out.

**The cap.** The fused model often beats pooled training, so its margin alone can exceed the true gain of a
cheat's records. Median priced over delivered gain on ten markets, for the offers that are sold:

| Cap | Honest sellers | Outcome |
| --- | --- | --- |
| The predicted gain | 0.92 | An excess of 2.0 in the seeded test, with the previous estimator |
| Less one half-width | 0.76 | Small sellers have wide intervals, so padding paid more |
| And at least a third of the prediction | 0.81 | |
| And no optimism subtracted where the single tuned model beats the ensemble | 0.83 | |

The docs' markets had read 0.76 under the second row, which prompted the last two. The 1.05 was chosen against the tests. At 1.0 the seeded cheat's excess is 1.03 for a limit of 1, on one
task whose prediction is 4.5 too high. At 1.1 the cap takes 0.3 from a large honest seller in another test.
Harm to pooled training also keeps a third of the offers with a positive margin from being sold at all.
Dropping the cap and that rule would sell them, but would show a negative offered gain beside a price.

**Calibrating the cap.** That test took a 95th percentile of two tasks. It now has 40, and the limit of 0.5.
`calibration.price_cap` prices five cheats on 240 other tasks, and 370 honest offers. Only markets with weak free
models constrain the cap: in the default ones, no cheat exceeds 0.01 even without it.

| Cap, for a prediction g and a half-width h | The worst cheat's excess | Priced over delivered: real, synthetic |
| --- | --- | --- |
| None | 2.38 | 0.94, 0.96 |
| g; g - 0.4 h; g - 0.6 h; g - h | 1.32; 0.96; 0.20; 0.07 | 0.91, 0.95; 0.89, 0.92; 0.88, 0.82; 0.85, 0.76 |
| g^3 / (g^2 + h^2); with 2 h | 0.78; 0.20 | 0.88, 0.85; 0.86, 0.78 |
| 0.5 g; 0.65 g | 0.21; 0.41 | 0.88, 0.85; 0.90, 0.93 |
| **The larger of g - h and 0.5 g** | 0.34 | 0.89, 0.88 |

A multiple of h meets both limits only from 0.5 to 0.65, and would move with every refit. A plain share underpays
even a certain prediction. The kept rule has the interval's own lower end, and its share is feasible from about 0.3 to
0.7. The excess is a percentile: 5% of the worst cheat's quotes exceed 0.5, by up to 3 points.

That range is not stable. With the next estimator and distillation it was empty (0.52 and 0.79 at a share of 0.4), and
with today's it is 0.45 to 0.5, so the share is 0.45. One group limits it from above: interpolated rows on binary
markets with 40 training rows, which the estimator overrates. Over all its 240 tasks, no cheat's excess is above 0.

On the synthetic markets of the docs the ratio was still 0.68. Most of that was not the cap, but the allowance for
distillation ([fusion.md](fusion.md)), and a free alternative that is the best of many on the rows that score it.
The second remains, because a priced gain never exceeds the difference that the quote shows.

**Which sellers are sold, and the search's objective.** Regret in points, for the best two of five sellers, with each
source's constants left out. "Nearest first" has 1.01 on 11 real markets and 4.50 on 8 synthetic ones.

| A seller's own prediction must exceed | Weight of the prediction: 0 | 0.5 | 0.75 | 1 |
| --- | --- | --- | --- | --- |
| 0.7 h - 1 | 0.83, 1.34 | 0.28, 0.89 (before) | 0.24, 0.84 | 0.26, 0.85 |
| 0 | 0.89, 1.21 | 0.26, 0.51 | **0.22, 0.46** | 0.24, 0.47 |
| Nothing | 1.05, 1.46 | 0.26, 0.47 | 0.22, 0.41 | 0.24, 0.42 |

The implied margin in place of the measured one gave 0.24, 0.47. The test stays, so that harmful sellers do not dilute
the offered gain. A search no longer lowers the price by its selection bias, only the intervals: a budget equal to the
best mix's price had returned a worse mix.

**Padding.** Mean priced gain on ten markets. The twin has 20,000 rows, and the large seller 200,000 of another site.

| Rule | Twin | 4 copies | Tenfold jitter | Honest large seller |
| --- | --- | --- | --- | --- |
| **Today** | 1.62 | 2.42 | 2.50 | 2.72 |
| Larger tables' pilots get noise of 15% of their weights | 1.62 | 2.19 | 2.24 | 2.41 |
| 30% | 1.62 | 1.70 | 1.64 | 1.83 |
| Only the sketch is priced | 0.34 | 0.42 | 0.45 | 0.41 |
| A cap of 0.2 g, which padding hardly raises | 1.24 | 1.50 | 1.48 | 1.38 |
| 0.1 g | 0.68 | 0.77 | 0.75 | 0.71 |
| A cap of g less the free alternative | 0.35 | 0.91 | 0.95 | 1.27 |

The padded table really delivers its margin, and looks like the large seller. Every rule that holds it to 1.1 times
its twin takes about 30% or more from that seller, whose priced over delivered gain would fall to about 0.6. The two
limits conflict, and I kept the honest seller's.

**Borrowed pilots.** Honest class-share errors reach 0.16, so the limit is 0.15, with no market median. A
linear pilot's excess error on its own sketch separated all 8 borrowed pilots on `dermatology` (0.05 or more
against 0.01), but honest ones reach 0.07 elsewhere, and a cheat could borrow only the MLP. Not shipped.
On tuning seeds 102 to 109, with the previous estimator and a cap at 0.7 half-widths, that cheat's excess was 0.9.

**The interval on new rows.** The paired standard error alone covered 65 to 88%. Adding the test rows' own
error and shrinking rare classes' variances gave 79 to 94%, and 59 to 75% for sensitivity. The multiplier of
1.9, sensitivity's factor and a bias of 0.3 standard errors were then chosen on 17 markets.

On GTSRB, with dozens of rows of each sign, the squared errors were 6 to 15 times those of independent rows. Three
measures of that factor, on GTSRB and on the other markets:

| Measure | GTSRB | Others |
| --- | --- | --- |
| Covariance of neighboring rows' outcomes | 5 to 24 | 1 to 22: models fail in whole regions |
| Dispersion of the class shares between the training and validation sets | 7 to 20 | 0.5 to 1.7, but a balanced validation set would set it off |
| **Dispersion of the class means** | 6 to 8 | 1.0 to 1.6 |

## The first reserves

The first reserve was a quarter of each seller's gain on the operator's task, for each line. It set
the price of most honest quotes, extra identities multiplied it, and randomized labels still bought
an MLP for 5 to 40% of its price.

The delivered model hardly depends on the validation set, so only a measure that the buyer cannot
steer can protect the price. I scored a mix against the labels of a panel of sellers, on several
kinds of rows. The table gives the error of that label-free gain against the labelled net gain, as
ranges over four markets and both models.

| Panel and rows | Bias | Deviation | Outcome |
| --- | --- | --- | --- |
| The 6 nearest sellers, validation rows | -0.7 to 2.2 | 1.0 to 2.5 | Distance uses the labels, so the buyer picks the panel |
| The 6 that agree most with the buyer's model | -0.2 to 2.1 | 0.8 to 2.7 | Likewise |
| The 6 best on the operator's task | -0.7 to 2.0 | 0.8 to 1.7 | **Kept**, with 8 |
| The same, geometric mean | 0.2 to 2.4 | 0.8 to 2.9 | One confident member dominates |
| Reference rows, moved to the buyer's site | -8.7 to 1.1 | 0.8 to 3.1 | Immune to the validation set, but sees nothing on `spherical` |
| Sums of two validation rows | -2.9 to 4.1 | 0.9 to 3.3 | Meant to make easy rows hard. It overcharged every Fashion buyer, and protected 0 to 30% elsewhere |

An error of 2 points is large beside net gains of 2 to 8, and it bounds every rule: a cheat can pose
as the honest buyer with the least gain.

| Rule | Honest offers of a point or more at the reserve | Share of the price that the floor keeps |
| --- | --- | --- |
| Half of the label-free gain | 0 to 60% | 23 to 79% |
| The whole of it | 0 to 100% | 45 to 100% |
| Less 1 point, with the public model on the panel | 14% | about half |
| Less 2 points, likewise | 2% | 0 to 48% |

So the margin (1.5) applies only to a validation set that passes three checks, and the others pay the
whole label-free gain of the panel alone. That took randomized labels from 63 to 80% of an MLP's
price. In the unit test's market, with a panel of three, the public model's vote had cut the floor
from 79 to 27%.

Labels copied from the public model pass every check. They describe a world in which that model is
right, and on `dermatology` an honest logistic buyer lives in such a world.

## Tying the model to the price

If a crafted validation set cannot be detected, the buyer might instead receive only what it paid for.
I tried that on nine logistic buyers of four families, each with 13 shares of public labels and 9 of
easy rows, and scored the models on 3,000 other rows. A limited model trains on the buyer's rows, the
reference set, and 0 to 32,000 rows that the purchased model labels. The cheats' columns give the least
share of the honest price that still obtains 80% of the net gain.

| Delivered model | Public labels | Easy rows | Why it was not kept |
| --- | --- | --- | --- |
| The full model (today) | 28% | 26% | |
| The least blend with the public model that reaches the priced gain | | | The buyer can train the public model and subtract it. That recovered every prediction of the full model |
| The most limited model that reaches the priced gain on the buyer's rows | 86% | 89% | Five of nine honest buyers lost 17 to 31% of their net gain on new rows. It also needs a search over several trainings |
| The least limited model whose label-free gain is within the price | 61% | 26% | Only one honest buyer lost anything, but the cheat just switches to easy rows |

The third row is the only rule so far that stops both cheats. Honest buyers lose the gain above their
price, and the first model to reach it on 3,000 rows is probably a lucky one.

A reserve from the market's history, at half or three quarters of what the other buyers are quoted for
that seller, never overcharged, but kept 3 to 4% of the price: a buyer's best seller is worth nothing to
most others. Not built: testing for a jump in the labels at the public model's decision boundary, or for
a lack of rows near it. Both detect only these exact attacks, and sampling the labels, or dropping rows
on which the public model errs, avoids them.

## What quotes leak

| Option | Effect |
| --- | --- |
| Leaving rows with more than 4 near copies out of class and subgroup gains | The plain attack reads 0 labels. It [made honest figures wrong](bugs/class-gains-omit-repeated-rows.md), so a figure now has all rows or is withheld. With a jitter of 0.5 that avoids the buyer's own weights, it reads all 8 a task again |
| Checking that a subgroup's labels are plausible | Not built: honest filler rows pass it, and a verdict that depends on the panel is one more oracle |
| Noise on subgroup gains | Not built: quotes of one task are unlimited, so it can be averaged away |
| A total allowance of tasks, raised by purchases | **Kept.** All 60 free tasks read 472 labels |
| A wider radius for near copies | Not kept: twice the squared radius drops 2.5% of honest Fashion rows, three times 11 to 20% |

Those 472 labels seemed worth 1.3 points of a priced 1.9, until I restored the control. On six
buyers, the same rows labelled by the buyer's own model gain 1.32 points. The attack gains 1.73
without the test for copies, 0.95 with a jitter of 0.5, and -0.08 with a jitter of 1.

## Sellers that evade privacy noise

The old reserve had hidden this cheat, by adding the same amount to cheat and twin. Each row is a
paired comparison on six sets of 20,000 `dermatology` records, as the cheat's priced gain over its
twin's, without any reserve.

| State | No noise in updates | 2 copies | Jitter 0.3, tenfold | Fitted mixture | Interpolation |
| --- | --- | --- | --- | --- | --- |
| Cold pilots | 1.85 | 1.55 | 2.52 | 2.26 | 2.07 |
| Pilots that start from the sketch (journal/pilots.md) | 1.10 | 1.33 | 1.71 | 1.44 | 1.61 |
| And the teacher blended with the public model (MLP only) | 1.07 | 1.16 | 1.43 | 1.23 | 1.31 |

In mixes the ratios were higher still, because the Shapley game scored the unblended mixture. Scoring
the blend took them from 1.22, 1.66, 1.37 and 1.46 to 1.14, 1.49, 1.25 and 1.31. Giving every seller
an equal vote made them worse, so size was not the cause. A split in proportion to each seller's gain
alone gives 1.09 to 1.29, but pays a redundant seller as much as an indispensable one.

All these gains come from helping the honest small seller. Every attempt to hold the cheat down failed:

- **Bounding the real size from the sketch.** The difference of two class covariances has a bulk of
  sampling error, which the density of its central eigenvalues measures without a prior. Relative to
  the claimed size it reads 7 to 13 for honest `dermatology` sellers of about 200,000 rows and 21 to
  28 for padded ones. On `teacher` it reads 42 to 85 against 53 to 65, because classes really differ
  in every direction. Subtracting the market prior, or keeping the directions in which classes agree,
  did no better. A cheat could also smooth its covariances.
- **A discount by claimed size.** A padded table's pilot is as good as that of an honest seller of
  the claimed size (9.2 against 7.9). Removing the cheat's advantage would take about 40% of every
  large honest seller's price.
- **Testing that updates contain their noise.** An honest MLP round has at least 1.03 times the
  noise's energy, and a forged one typically 0.01 to 0.16. A forger that adds noise and removes it in
  the next round passes, but shows a lag-1 autocorrelation of -0.5 against -0.02. The tests work, yet
  both forgers now stay within the limit without them, and a round that is resent after a crash
  looks noise-free. Not shipped.
- **Pricing less of the pilot.** On two markets, tenfold jitter earned 1.37 times its twin. With pilots
  cut at their second checkpoint it earned 1.46 times, and with half of the vote for the public model
  1.33. Pricing the sketch alone gives 0.80, but takes 59% of the honest twin's earnings.

## Borrowed pilots

With enough trials, pilots answered from a colluder's table of 200,000 rows showed a priced gain 1.9
points above the true gain of the committed records (95th percentile, seeds 102 to 121). Four cluster
seeds had shown none. Testing for noise would not help, since the gain comes from the other site.

On rows drawn from a seller's own sketch, its pilot's accuracy did not separate the cases: the honest
range differs by family. Its predicted class shares do. On 775 sellers of ten calibration families,
a total variation above 0.12, and above 2.5 times the market's, flags 87% of borrowed logistic pilots
and 82% of borrowed MLPs, against 0.3% and 2.2% of honest ones. With two classes it flags only half.
That is too many honest sellers for an audit, so a flagged pilot is only left out of the price.

## Priced and delivered gain

- The reference set's gain is not inflated. It is real training with one seed, and with 2,000 rows
  against a buyer's 300 to 1,000 it is up to three quarters of the best mix's gain. A gross ratio of
  0.7 needs it below 0.3. Charging for it unless the seller's table is traceable to the reference set
  would meet the ratio, but would sell buyers what is free, so the ratio is reported both ways.
- The deliverable gain was up to 7 points low only because it was capped at the predicted gain. A
  mixture that defers to the buyer's model beats pooled training on a mislabelling seller. The cap
  now applies to the priced gain alone.
- Averaging the mixture with the public model gains 2.2 points for a `dermatology` seller of 20,000
  rows, 1.9 for large ones, 0.5 to 1.1 on `teacher` and nothing on Fashion. The same average would
  improve logistic models by 1.5 to 4 points. It is not used there, because all of that lies above
  the predicted gain and would go unpaid.
- Distilling only the best teacher, on half the rows, cut a delivery from about 3.6 to 1.6
  core-seconds. Doubling rows and steps again recovers 0 to 0.2 points; sharper targets and mixed
  real rows, nothing; reference rows as anchors, 0.1 to 0.2 (kept).
- I first set the distillation loss to zero, from the old pilots. With better pilots, 73% of MLP
  purchases in a fault run were refunded. It is 0.3 to 1.4 points, and 3.4 for 16 hidden units.

## Search

| Change | Effect |
| --- | --- |
| No correction of the predicted gain | Against real training on the same rows, the winner's error minus the other mixes' is -0.15 ± 0.2: there is no winner's curse, because real training shares the rows' luck. The selection bias (0.2) now lowers the priced gain and the interval's lower end |
| Proposals corrected by predicted instead of confirmed gain | Predicted gain lost by the proposals: 0.14 to 0 (`dermatology` MLP), 0.37 to 0.14 (`spherical` MLP) |
| Proxies without the buyer's vote, without the gate, with a weaker gate, or in log space | All worse: up to 1.6 lost against 0.24 |
| Single sellers as free finalists, and an early stop | 4 to 12% fewer estimates |
| Repricing a mix near the budget by its final estimate | Budgeted MLP regret: 0.91 to 0 (`dermatology`), 1.64 to 0.62 (`spherical`). Such a search costs about 40% more |
| A fourth MLP finalist | Nothing |

The rest of the regret is the estimate's error, and the rule against harmful sellers: the best pair
sometimes includes a seller that loses 3 points alone. That rule now asks for a lower bound above -1
at 0.7 half-widths instead of above -0.5 at 0.3, which is stricter wherever the interval is wide.

## Outcome audits

A pilot on the whole mix could not say which seller failed, and its allowance came to about 8 points
below the solo pilot. A pilot on one seller has a seventh of the solo pilot's effective size. On 18
honest sellers and 5 tasks it fell short by about 1.6 points, and by 4.0 at worst, as long as it had
one effective row a parameter. Below that it fell short by up to 8.8, so such sellers are not
audited. I had measured only MLP pilots. A soak then delisted an honest seller of 5,126 rows: logistic
pilots of 1,000, 3,000, 4,400, 18,000 and 33,000 effective rows fail 44, 9, 2, 0 and 1% of 96 honest
comparisons, so an audit now also needs 16,000. A seller that leaves the starting model unchanged falls short by 4 to 12 points wherever its
pilot added that much. No audit catches a forger that can repeat its forgery.

Eighteen sellers were too few. On 300 calibration markets, with sellers under 250,000 rows, that rule still
failed honest sellers well over 1% of the time. The thresholds were chosen on the first half of the seeds.
These are the shares of audits on the second half, logistic (1,016) / MLP (316):

| Points a halving; standard errors | Honest failures | Delistings | An unchanged start is caught, if over 8 points short |
| --- | --- | --- | --- |
| 1; 2.5 | 2.5 / 3.8% | 0.3 / 1.6% | 100 / 100% |
| 1.5; 3 | 1.3 / 1.3% | 0.2 / 0% | 100 / 100% |
| 1.5; 5 (kept) | 0.3 / 0.3% | 0 / 0% | 100 / 78% |

On the first half the kept rule failed 0.9% of each, so the margin under 1% is small. Allowing 0.4 of the
solo pilot's gain over its start gave 0.6 / 0.9% at full power, but needs that start in the test.

Those figures came from a scratch script. `benchmarks.cheating.outcome_audits` replaced it, added the
other metrics and larger validation sets, and led to two changes. Both used its report seeds.

| Change | Effect |
| --- | --- |
| At most 24 steps a round instead of 64, because a payment waits for the pilot | At 64 steps, a seller of 300,000 to 1,500,000 rows took 9 to 17 core-seconds, and at 16 steps 2.4 to 3.8. On nine markets, 24 steps took honest MLP failures from 0.4 to 0.3%. It left the detection of borrowed updates (31%) and of an unchanged start (22%) as they were, and replays fell from 2 to 1 of 32 |
| The standard error stops shrinking at 3,000 rows | The margin for the pilots' own noise was a multiple of that error, so it vanished on large sets: 1.1% of honest MLP audits and 0.4% of logistic ones failed on 30,000 rows. Now 0.6% and none do, and nothing changes on 3,000 |

With both, 12 markets of five sellers gave these failures:

| Seller | Logistic | MLP | Among losses over 8 points |
| --- | --- | --- | --- |
| Honest, under each metric | 0 of 1,760 | 0 of 1,120 | 0 of 14 |
| Solo pilot from another seller's table | 14 of 48 | 10 of 40 | 19 of 20 |
| Solo pilot without noise | 0 | 0 | |
| Replays its first round in the audit | 0 | 4 | 4 of 4 |
| Returns the starting model | 3 | 14 | 14 of 15 |
