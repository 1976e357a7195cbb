# Which releases serve simulation, the fast estimate and delivery

## Problem

A simulated quote draws a mix's tables and trains the buyer's model on them. A prototype did so from a private mixture that took all of rho 0.8,
which left nothing for the proven sketch (0.25) or the first pilots (0.56). One set of releases has to serve all three uses.

## Result

- **No design met the floor** of 1.0 / 1.5 points. Figures `a / b` are logistic / MLP, and MAE is the mean absolute error of the accuracy gain.
- **Logistic tasks on real embeddings need no new release.** Today's give 1.05, where the fast estimate has 1.47.
- **Real MLP tasks do best with a mixture that is fitted to the seller's own rows.** It gives 2.01 at rho 0.16, against 3.09 from today's releases.
- **The pilots can spare 0.16.** That costs the fast estimate 0.08 points, and delivery 0.04 on real embeddings and 0.4 on synthetic MLP tasks.
- **The MLP pilot must stay.** Without it, synthetic MLP deliveries lose over half of their margin.
- On non-linear synthetic families, every simulation of an MLP is 3.5 to 4.3 points too low on average.

## Method

The code is in commit `aed596b0`. Its generator has since become [the simulated estimate](simulated-estimate.md).

```sh
python -m benchmarks.alternatives.releases CORPUS OUTPUT                  # About 2 core-hours
python -m benchmarks.alternatives.releases CORPUS OUTPUT --split scaling
python -m benchmarks.alternatives.releases CORPUS OUTPUT --split tuning --runs simulated:today,has_pilot_labels=True
```

The sources were split first. `cifar10`, `gtsrb`, `modes`, `factors`, `dermatology` and `teacher` were for tuning. The others were scored once, with
frozen designs: 110 requests on 14 markets, for 1 to 4 sellers of 20,000 rows or more, up to 108,000 in all. No sealed source was read.
There is one noise seed, one draw and one training for each request. Every sketch has the rho below, whatever the seller's size, and a row is the privacy unit.

The **mixture** columns are prototype figures: its frozen private EM and generator, on the same requests and trainers. That code is not in this
repository. They, and the runs with a hundred times the rho, were added after half of the results had been seen.

## Designs, each at rho 0.81

R is the 80th percentile of the reference set's norms, and K the number of classes. Full-width rows are whitened with a variance floor.

| Release | L2 sensitivity | Today | A | B | C |
| --- | --- | --- | --- | --- | --- |
| Proven sketch: counts, sums, second moments | 1; 127; 127² | 0.25 | 0.25 | 0.15 | 0.25 |
| Full-width sums of residuals by class, or in B by 48 public cells | R of the residuals | | 0.08 | 0.195 | 0.10 |
| Pooled full-width second moment | R² | | 0.08 | | |
| Counts of 96 public cells | 1 | | | 0.005 | 0.005 |
| SGD linear pilot and its histogram, at 512 features | The clip norm; 1 | 0.31 | 0.22 | | |
| SGD MLP pilot and its histogram, at 512 features | The clip norm; 1 | 0.25 | 0.18 | | 0.18 |
| Full-batch linear pilot: a mean, and 48 gradients | 1.5 and 0.3 mean row norms | | | 0.435 | 0.25 |
| Each label's moments of its whitened logits | r = 1.3√(K−1) + 1.5; r² | | | 0.02 | 0.02 |
| Its histogram, of leave-one-out margins | 1 | | | 0.005 | 0.005 |

One generator serves all four. It transports a model of real rows, instead of drawing from the release:

1. **Prior.** K-means clusters of 100 reference, training and validation rows, each with its own covariance and norms. A validation row has the
   weight, about 0.4, at which its optimism cancels the prior's sampling error to first order.
2. **Composition.** Clusters are reweighted to the seller's mean and cell counts. The histogram gives the rate of label errors, and the label means their structure.
3. **Conditioning.** Every sum and gradient is `EᵀX + noise`, so the drawn rows move by a Kalman update, with variances fitted by likelihood.
   Second moments are matched by a denoised linear map. An SGD pilot stores no gradient, and counts as a point where it is zero.
4. **Control variate.** The pilots are trained again on the synthetic table. Their excess over the real pilots' validation score, each stacked
   with the buyer's own logistic model, is subtracted from the simulated score.

## Errors

MAE (bias). The fast estimate has the constants of 0.3.0, which were **fitted on the markets marked †**. The command uses the current constants, so its figures for that estimate differ.

| Logistic | Requests | Fast | Today | A | B | C | Mixture, rho 0.8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `blood` | 4 | 1.6 (−1.1) | 1.5 (+1.2) | 1.1 (+1.0) | 0.5 (0.0) | 1.0 (−0.1) | 1.2 (−0.6) |
| `fashion`, strong cameras | 5 | 1.3 (−0.9) | 0.4 (+0.3) | 1.1 (+0.2) | 1.6 (−1.6) | 1.7 (−1.7) | 2.8 (−2.7) |
| `mednist`, strong cameras | 4 | 4.5 (−4.3) | 2.0 (−2.0) | 2.2 (−2.2) | 3.7 (−3.7) | 4.8 (−4.8) | 3.3 (−3.3) |
| `plankton` | 8 | 1.3 (+0.1) | 1.3 (−0.8) | 1.6 (−1.6) | 1.1 (−0.9) | 1.2 (−0.9) | 1.0 (−0.2) |
| `cifar100`† | 7 | 0.7 (+0.2) | 0.9 (+0.8) | 0.6 (−0.3) | 1.4 (+0.3) | 1.4 (0.0) | 1.1 (−0.6) |
| `fashion`† | 6 | 1.3 (−1.2) | 0.3 (−0.1) | 0.5 (−0.3) | 0.8 (−0.2) | 1.1 (+1.0) | 0.9 (−0.9) |
| `tiny_imagenet`† | 6 | 0.8 (−0.6) | 1.3 (+0.3) | 0.5 (0.0) | 1.1 (−0.9) | 1.2 (−0.7) | 0.9 (−0.9) |
| **Real** | 40 | 1.47 (−0.9) | **1.05 (0.0)** | 1.03 (−0.5) | 1.35 (−0.8) | 1.61 (−0.8) | 1.46 (−1.2) |
| Without † | 21 | 1.96 | 1.26 | 1.47 | 1.58 | 1.95 | 1.91 |
| Without the control variate | 40 | | 1.02 | 1.17 | 1.38 | 1.68 | |
| `boundary`, `shells`, `trees` | 3 | 3.5 (−3.4) | 2.6 (−2.2) | 3.4 (−3.4) | 1.9 (−1.9) | 2.3 (−2.3) | 2.1 (−2.1) |
| `manifolds`† | 7 | 0.6 (−0.1) | 3.8 (−3.8) | 3.6 (−3.6) | 2.3 (−2.3) | 1.2 (−0.6) | 0.4 (−0.3) |
| `spherical`† | 6 | 0.8 (−0.6) | 1.8 (−1.8) | 1.7 (−1.7) | 1.9 (−1.9) | 1.9 (−1.9) | 0.3 (0.0) |
| **Synthetic** | 16 | 1.21 (−0.9) | 2.84 (−2.8) | 2.86 (−2.9) | 2.07 (−2.1) | 1.66 (−1.4) | **0.68 (−0.5)** |
| Without the control variate | 16 | | 3.14 | 3.10 | 2.21 | 2.17 | |

| MLP | Requests | Fast | Today | A | B | C | Mixture, rho 0.8 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `blood` | 4 | 2.2 (+1.5) | 3.7 (+2.2) | 4.5 (+2.1) | 4.1 (+1.3) | 3.8 (+3.4) | 1.5 (−0.7) |
| `fashion`, strong cameras | 7 | 2.3 (−2.0) | 2.6 (−0.5) | 2.6 (+0.1) | 3.0 (−0.8) | 3.0 (0.0) | 1.9 (+0.4) |
| `mednist`, strong cameras | 4 | 7.8 (−7.8) | 1.9 (+1.5) | 1.3 (+0.8) | 0.6 (−0.6) | 0.9 (+0.5) | 1.2 (−1.1) |
| `plankton` | 8 | 2.3 (−1.5) | 2.9 (+2.0) | 2.6 (+2.1) | 2.6 (+0.5) | 2.1 (+1.2) | 1.8 (−0.8) |
| `cifar100`† | 5 | 0.3 (−0.3) | 1.0 (+0.9) | 0.9 (−0.5) | 1.4 (−1.4) | 1.4 (−1.1) | 2.3 (−2.3) |
| `fashion`† | 6 | 1.5 (−0.9) | 1.3 (−1.3) | 0.4 (−0.4) | 0.9 (−0.9) | 2.0 (+1.0) | 1.2 (−0.4) |
| `tiny_imagenet`† | 5 | 1.3 (−0.2) | 8.8 (+8.8) | 8.0 (+8.0) | 2.3 (+2.1) | 5.7 (+5.7) | 2.9 (+2.9) |
| **Real** | 39 | 2.33 (−1.5) | 3.09 (+1.7) | 2.78 (+1.7) | 2.17 (0.0) | 2.65 (+1.4) | **1.83 (−0.3)** |
| Without † | 23 | 3.21 | 2.77 | 2.67 | 2.62 | 2.44 | 1.65 |
| Without the control variate | 39 | | 3.15 | 2.90 | 2.34 | 2.47 | |
| `boundary`, `shells`, `trees` | 3 | 3.6 (−2.3) | 5.4 (−5.3) | 4.9 (−4.9) | 3.7 (−3.7) | 2.6 (−2.6) | 3.8 (−3.8) |
| `manifolds`† | 6 | 1.8 (−1.6) | 6.5 (−6.3) | 5.3 (−5.3) | 6.3 (−6.3) | 4.6 (−4.6) | 6.5 (−6.5) |
| `spherical`† | 6 | 0.8 (−0.8) | 1.7 (−1.7) | 2.7 (−2.7) | 2.5 (−2.1) | 3.2 (−3.1) | 1.9 (−0.4) |
| **Synthetic** | 15 | 1.77 (−1.4) | 4.36 (−4.3) | 4.20 (−4.2) | 4.26 (−4.1) | 3.62 (−3.6) | 4.14 (−3.5) |
| Without the control variate | 15 | | 6.70 | 6.65 | 4.33 | 6.02 | |

The samples are small. In 90% bootstrap intervals over markets, A, B and C never clearly beat today's releases. The mixture does, by 0.2 to 2.5 on real MLP tasks
and by 0.5 to 3.0 on synthetic logistic ones. Today's lead over the fast estimate on real logistic tasks is −0.05 to 0.95.

| The same requests | Real | Synthetic |
| --- | --- | --- |
| Fast estimate, pilots at 0.56 | 1.47 / 2.33 | 1.21 / 1.77 |
| Fast estimate, pilots at 0.40, not refitted | 1.55 / 2.41 | 1.11 / 1.67 |
| Mixture alone at rho 0.16 (prototype) | 2.27 / 2.01 | 0.87 / 4.71 |
| Mean of the last two | 1.77 / 1.90 | 0.82 / 3.08 |
| Mean of the first and today's simulation | 1.07 / 2.03 | 1.83 / 2.84 |

The fast estimator cannot read a full-batch pilot, so it was not run on B and C.

A hundred times the rho gives the relative noise of ten times the rows. On 39 real requests it took today's releases from 1.11 / 2.30 to 1.32 / 2.62,
and A from 1.16 / 2.40 to **0.78** / 2.38. So full-width moments help only large sellers' logistic tasks, and **the generator, not privacy, limits real MLP quotes**.

## Delivery and cost

Test accuracy of the product's fusion over the free ensemble, before distillation.

| | Today | A | B | C | Pooled |
| --- | --- | --- | --- | --- | --- |
| Real, points | 2.31 / 2.53 | 2.27 / 2.50 | 2.52 / 2.02 | 2.35 / 2.54 | −0.67 / −0.94 |
| Synthetic, points | 2.22 / 5.27 | 2.17 / 4.88 | 2.44 / 2.39 | 2.28 / 4.86 | −1.57 / 2.73 |
| Share of pooled training's, on the 30 real requests where that is a point or more | 1.14 / 1.10 | 1.09 / 1.05 | 1.18 / 0.89 | 1.15 / 1.06 | |
| The same, on 9 synthetic MLP requests | 1.24 | 1.17 | 0.51 | 1.16 | |
| Core-seconds of a real quote: draw | 2.6 | 5.2 | 3.9 | 3.8 | |
| Training | 2.2 / 3.4 | 2.1 / 3.3 | 2.2 / 3.4 | 2.3 / 3.3 | |
| Control variate | 8.0 / 9.4 | 8.0 / 9.2 | 4.1 / 4.0 | 9.4 / 10.9 | |

Compare these shares only with each other. Pooled training is the best of the buyer's model and two logistic penalties. It lacks the reference
set and the fusion's stacking on validation rows, so it mostly loses to the free ensemble. Times are from a loaded machine, and omit the task's prior.

## What a proof would cost

These are extrapolations of the audit prototype's figures at 256 columns. None was run.

| Release | Proof |
| --- | --- |
| Full-width sums and moment | Today's, on committed full-width columns. At 768 features and 20,000 rows: 26 s to commit and prove, 4 s to verify. At 2 million: 17 minutes, 45 s, and a 50 MB manifest, twice the limit |
| Cells as classes | That, and a margin of 60 untested rows in each of 48 cells, which is 14% of a small seller. Membership is unproven, so the duplicate test has to span a label's cells |
| Cell counts | Assignment is an argmin, which needs a comparison proof for each row and cell |
| Pilots, their statistics, private EM | None known at a usable cost |

The price does not depend on a simulation. So a release that only simulation reads needs no proof, but a seller can forge it to inflate the displayed gain.

## Projecting large mixes

Six wide synthetic markets, with mixes of 220,000 to 1,170,000 rows, were trained on **real** samples of up to 100,000 rows. So this is the projection's error alone.
"Weighted" keeps the sellers' share of the full loss, and the penalty's. Laws are fitted at 25,000, 50,000 and 100,000 rows.

| MAE | Score at 100,000 | Linear in n^−0.25 | n^−0.5 | n^−1 |
| --- | --- | --- | --- | --- |
| Unweighted | 1.42 / 2.41 | 1.42 / 2.36 | 1.41 / 2.14 | 1.42 / 2.49 |
| Weighted | **0.52** / 2.70 | 1.60 / 2.85 | 0.97 / 2.07 | 0.57 / 2.46 |

Unweighted curves often fall, because sellers dilute the buyer's rows. For an MLP, every law's error exceeds the whole floor.
With synthetic rows, on the three smallest mixes and without the control variate, the weighted score was 4.3 / 4.1 too low from today's releases, and 4.8 / 2.0 from B's.
So the generator's bias does not average out over sellers. These markets are of both splits.

## What failed

Tuning sources, without the control variate unless stated. Each comparison has 5 to 40 requests and one seed.

| Attempt | Result |
| --- | --- |
| Gradients of a full-batch pilot, with only the sketch | Logistic MAE of 11.4 on two markets with cameras, against 6.6 without gradients. Logit moments and a projection gave 3.2, and class sums then 1.5 |
| Reweighted real rows without conditioning | 9.3 on those markets |
| Each feature's scale, at rho 0.005 | 2.3 / 3.6 became 3.1 / 3.2 |
| A pooled moment beside 48 cells | 2.9 / 2.9 became 3.1 / 3.1, with less covariance shrinkage too |
| Local covariances without validation rows; on 64 axes; none | MLP 2.8 became 3.4, 3.3 and 3.1, with a bias under −2 |
| The histogram of the pilot's own margins | It found 25% label errors for 31%, and 18% for 26%. Leave-one-out margins found 39% and 28% |
| The control variate, for logistic tasks | 2.5 became 1.4, mostly on 43-class `gtsrb`. That did not recur on the reporting sources |

I expected the validation weight to make the prior unbiased. It does for linear models. For MLPs the bias follows the validation rows' weight in the local covariances,
probably because a network recognizes those rows. I also expected full-batch gradients and class sums to be necessary, but C lost to today's releases on real logistic tasks.
On 43-class `gtsrb` with strong cameras, every variant's logistic estimate was 7 to 12 points too low before the control variate.

**Labels from the MLP pilot helped.** On 11 synthetic MLP requests of the tuning sources, today's releases gave 3.27; with those labels 2.33; with the higher of both scores 1.88;
with the control variate 1.87; and with that and the pilot's labels 1.28. This came after the freeze, and was not scored on the reporting sources.

## Recommendation

This division was chosen after reading the reporting sources, and its parts were measured separately. Confirm it as a whole before changing a seller's protocol.

| Release | rho | Proof | Read by |
| --- | --- | --- | --- |
| Sketch, unchanged | 0.25 | Today's | Everything |
| Linear and MLP pilots, with their histograms | 0.40 | Scored by the exchange | Everything |
| Private mixture of about 48 components | 0.16 | None | Simulation only |

In order:

1. **Build the simulated quote on today's releases**, with steps 1 to 4. Listings of 0.3.0 need that anyway. Skip the control variate for logistic tasks with few classes.
   Keep each pilot's plan, which it repeats. For an MLP, this is no better than the fast estimate, so do not present it as such.
   The two estimates' disagreement has a rank correlation of 0.43 / 0.65 with the simulation's absolute error, and belongs in the interval.
2. **Do not project MLPs.** By extrapolation, a million rows of 512 features take about 130 core-seconds to draw and train, so stream the full size. For logistic tasks, train once on 100,000 weighted rows.
   Smaller sizes serve only `learning_curve`.
3. **Add the mixture to this benchmark**, as the prior of step 1, and apply steps 3 and 4 and the pilot's labels to it. The linear pilot then supplies its gradients,
   which frees a third of its budget. This is the likeliest way to the floor, and is untried.
4. **Release the mixture** if that holds, once for each segment, from the pilot budget, under the sketch's patient limit. Its format is float32: each component's class, count,
   label shares, full-width mean and variance; each label's mean residual; the pooled second moment; and the noise deviations. That is about 1.4 MB at 768 features.
   The sensitivities are 1 for counts, R for sums and R² for moments. Drop it with its segment, and ignore it if its label means contradict the sketch.
5. **Give it more budget from 200,000 rows**, where the sketch takes only 0.06. Its class sums and pooled moment are A's releases, which help there.
6. Last, and only with a refit, consider the full-batch linear pilot. Beside an MLP pilot, C delivered at most 0.11 points more than A.

Do not build full-width commitments or proven cells.

## Not tested

Patient units, appends, erasures, label groups, optimized weights, 2,048 features, sellers under 20,000 rows, a covariance prior from other sellers in A to C,
cheats, and the MLP trainer for large sellers. Only accuracy was analyzed. Nobody else has checked the sensitivities. The generator reads validation labels, which a buyer could craft.
