# Targets, minimum gains and price curves

## Problem

A buyer could ask only for the best mix within a budget. That search gives three quarters of its weight to the prediction of pooled training,
and its proposals depend on the budget. Bisecting budgets would therefore be neither monotone nor about the delivered model.

## One set of mixes

A request prices a set of mixes that depends on no requirement or budget, and filters it by the rounded figures. A curve and its quotes therefore agree,
and a varied threshold reveals only figures of named quotes. A search that steered towards the threshold would be cheaper, but its path would depend on
unrounded proxy scores. Ordinary quotes run none of this code.

Up to six sellers are enumerated. Otherwise at most 32 are shortlisted, besides those of the ordinary search. The sources of mixes were compared
with all 1,023 mixes of ten sellers, on six tasks in each of two generated markets (`dermatology`, `histogram`; seed 81). A cell has the mean of each market.

| Mixes | Count | Points below the best score at a budget | Points below the best minimum class gain |
| --- | --- | --- | --- |
| Single sellers, the ordinary search, and a beam search by the proxy | 25, 26 | 0.44, 0.29 | 0.67, 0.83 |
| With all three sources below | 107, 120 | 0.04, 0.04 | 0, 0.17 |
| Without the neighbors of the curve's mixes | 48, 49 | 0.16, 0.11 | 0.5, 0.5 |
| Without extensions that raise the lowest gain | 105, 118 | 0.04, 0.05 | 0.17, 0.17 |
| **Without one mix in each of 24 bins of the proxy gain** | 91, 100 | 0.04, 0.06 | 0.17, 0.17 |

The bins were the first design. They added almost nothing to the neighbors, and were removed.

## Results

`python -m benchmarks.pricing.targets MARKET`, on markets that the design had not seen: seed 82, and a partition of Fashion-MNIST's ResNet-18 features.
Each has four or six tasks, half of them MLPs, with 3,000 validation rows. Cells have the mean and the maximum, in points. A point costs 100.00.

| Market | Score below enumeration | Excess price of a target | Minimum class gain below enumeration | Score above a quote with only that budget | CPU seconds: first, repeat |
| --- | --- | --- | --- | --- | --- |
| `dermatology`, 10 sellers | 0.03, 0.5 | 0.02, 0.3 | 0, 0 | 0.25, 1.5 | 0.49, 0.01 |
| `histogram`, 10 | 0.07, 1.0 | 0.07, 1.4 | 0.5, 2 | 0.42, 2.2 | 1.07, 0.03 |
| Fashion-MNIST, 9 | 0.16, 1.6 | 0.15, 1.9 | 0.75, 1 | 0.72, 2.3 | 1.32, 0.02 |
| `dermatology`, 48 | | | | 0.38, 1.8 | 0.96, 0.06 |

The highest score was at most 0.3 below the enumeration's. A quote with only a budget beat the curve by at most 0.1.
An earlier run, before other changes to the valuation, was worse on Fashion-MNIST: 0.25 and 2.4 points below the enumeration.
Serving quotes with only a budget from the curve would remove their deficit, but would add about a CPU second to each task's first one.

The coverage of these quotes' intervals was not measured. The score's interval allows for the choice among all mixes that cost no more. A class's interval allows for no choice.

## Minimum prices

Dropping each mix with a declined line would give the cheapest acceptable one, but a clinic's minimum could then move it into a mix that pays it more.
So every target goes through `apply_min_prices`. With minimums of 25% to 75% of each clinic's price alone, 1% to 6% of the targets cost more than a higher one,
and up to 3% were unsold although a higher one was sold. Continuing with the same seller limit, instead of one line fewer, gave 0% to 6% and up to 4%, so the rule stayed.

## Withheld gains

Checking a withheld gain would let a buyer bisect it. Skipping it with a warning would let a program pay for a model that is worse on a rare diagnosis.
So the quote is empty unless the buyer sets `allow_unchecked`, and either way it signs the names.

## Delivery

If no model meets the requirements, the buyer gets the free model and a full refund. The best student with a refund would reward requirements that are set to fail,
and without one it would charge for what the buyer excluded. The expectation was that tight requirements would often fail after distillation.
With `--deliver`, 103 purchases (52 MLPs) required exactly their quoted score and lowest class gain, and none was refunded.

## Time through each interface

One node with one worker and TLS, ten sellers and the client shared two cores of a busy machine. The task was an MLP. Its first curve took 602 ms.
These are the ranges of four or five later calls, in milliseconds.

| Interface | Price curve | Quote with a target |
| --- | --- | --- |
| HTTP | 23-32 | 26-36 |
| SDK | 24-28 | 28-76 |
| SDK, async | 23-32 | 28-32 |
| Job, with polling | 120-128 | 115-134 |
| Command line, with Python's start | 622-670 | 648-694 |
| Console, to the page's load in Chromium | 64-152 | 81-147 |
