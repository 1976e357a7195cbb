# A corpus that shows the estimator's failures

## Problem

Release 0.3.0 met its targets on [the corpus](corpus.md), and failed on markets that independent model testers built:
a buyer with three very different cameras, random labels, and mixes of millions of wide rows. The corpus had
four similar cameras, synthetic widths of up to 256, and mixes of under a million rows. Each odd input of the
README had one test and one hand-set factor. No real image set was left that the design had not seen.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| What to seal | A random third of all sources; or only sources without fitted constants | The latter: four of five new image sets, five of eight new families and `imaging`. The list was committed before any estimate on the nine new ones. `imaging` was scored before, and a tester had quoted HAM10000 with other embeddings |
| HAM10000 | Fit on the product's own domain, or seal it | Sealed. So the fit gained only one image set, and five older ones were embedded again with strong cameras |
| A failure's form | A copy of the failing input; or a distribution around it | Distributions. A defect is a function of a market, so it applies to real and synthetic ones |
| Size of a market | The earlier lean ones have 48 trainings | 12 to 18, with two or three buyers. A small synthetic market costs 42 core-seconds, a real one with large sellers 240, and a large mix about 450. 4.6 million rows of 512 features took 3,000 |
| Sellers' own cameras | One camera for each seller needs 20,000 views that serve one market | Six cameras a set. Sellers use the buyers' three last, so a large seller has two or more |
| Millions of rows | Generating all features whenever a market is loaded | Labels and features have separate generators, so a key needs only the labels |

All earlier keys are unchanged. The new trainings took about 9 core-hours. Their processes flushed subnormal numbers
and replaced two of scikit-learn's helpers, for indexing and the ReLU's derivative, by NumPy calls with equal results.
Six MLP trainings were repeated with neither change, and matched every stored digit.

## Does it show the failures?

These are errors of 0.3.0's predicted accuracy gain, in points, on unsealed sources with simulated evidence.
A market has only four or six requests of each model kind. The coverage of 0.3.0's intervals was not measured on them.

| Reported failure | Shown? | Errors |
| --- | --- | --- |
| High baselines and three cameras: up to 15 too low | Yes | `mednist`, baselines of 95 to 98%: five markets' MLP biases are -1.5 to -6.1, and the worst error is -16.6. On all 21 `cameras` markets the MAE is 1.7 for logistic tasks and 2.7 for MLPs |
| Large wide MLP mixes: 4 to 6 too low | Yes, in 2 of 7 markets | Biases of -4.3 on `hypercube-wide0` and -5.5 on `trees-wide0`. Logistic quotes are also 5 too low on two markets, which nobody had reported |
| Random labels: MLPs up to 9 too low | Partly | A bias of -1.3 on five `noisy` markets, and -8.1 at worst |
| `manifolds` MLP mixes: up to 8.9 too high | Yes, at 512 features | Up to +8.4 on `manifolds-wide0`. Its `tall` and `wide_tall` markets were not estimated |
| Logistic balanced accuracy with a million rows: 2.4 to 2.9 too high | **No** | Biases of -0.3 to 0.6 on seven `tall` markets. For MLPs it is +3.2 on `dermatology` |
| The README's inputs | Yes | Worst errors of 51 for nearly constant features, 51 for rare positives, 48 for penalties, 24 for scales, 20 for shuffled labels and 19 for extreme rows |

## What went wrong

- The plan was for 708 new markets, and assumed twice the cores that were free. Seven sealed and four unsealed large
  mixes were stopped half trained, and are not listed. No sealed real market has a defect, and the sealed mixes end at 1.6 million rows.
- Strong cameras lower the baselines: `cifar10` has 55 to 69% with DINOv2. Merging classes raised `fashion` only to about 85%,
  so high baselines with large real sellers rest mostly on `mednist`.
- Isotropic class offsets were meant to raise baselines, and gave 100%, because they point where the features hardly vary.
  They now have the reference set's covariance.
- Flushing subnormal numbers did not speed up the four MLP trainings that were timed. `torch.compile` cut an image from
  3.9 to 2.7 ms with ResNet-18, and from 13.1 to 10.1 with DINOv2 (one run each).
- No usable copy of a satellite, histology or food set was found.
