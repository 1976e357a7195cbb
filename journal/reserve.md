# The reserve

Earlier reserves are in [pricing.md](pricing.md). These figures are from scratch scripts on 19 corpus markets, with
two logistic buyers each and accuracy as the metric. The checks on validation sets were off, as for a buyer that
evades them. Two of these markets are also among the ten that the docs report.

## Problem

A linear delivery is the free model plus a multiple of the seller's models. I expected a crafted validation set to
spoil it in proportion to the discount. It does, but the buyer can train the free model itself, subtract it, and
refit the multiple to its real rows. Mean points, for sellers worth over one:

| Validation set | Quoted margin | Delivered, on test rows | After the refit |
| --- | --- | --- | --- |
| Honest | 5.0 | 4.9 | 4.8 |
| 16% random labels | 3.9 | 3.7 | 4.7 |
| 20% of the labels from the free model | 1.5 | 4.5 | 4.8 |
| 70% of them | none | 2.2 | 4.6 |
| The easiest 40% of the rows | 0.9 | 2.5 | 4.5 |

So any sale hands over the seller's whole linear value. The reserve was 0.05 times at most 4 points, which is the
minimum price anyway. Its measure was also useless: a sketch's model against 3 rows a class read -25 on GTSRB,
where sellers are worth most.

The cap was a second hole, which needs no crafted row. An `l2_penalty` of 100,000 lowered a priced gain from 2.0 to
0.5, and the delivered model, whose free models are tuned, did not change. Naming a seller that harms pooled
training did the same. A mix now gets the highest cap of itself and its sellers.

## Options

The cheat pays for the cheapest crafted set whose refit keeps 80% of the value. Its second figure ignores that a
sale needs a quoted margin, which a better attack could arrange. Honest tasks have 500 or about 2,500 rows.

| Reserve | Honest offers over 1.25 times the tariff | Honest total | The cheat pays |
| --- | --- | --- | --- |
| None | 0% | 1.00 | 18%, 7% |
| 0.5 points; 1 point | 17%; 27% | 1.01; 1.05 | 21%, 17%; 35%, 33% |
| 0.07; 0.1 points for each percent of changed predictions | 9%; 14% | 1.01; 1.03 | 20%, 8%; 22%, 10% |
| **0.5**; 0.9 of the implied margin | 8%; 25% | 1.01; 1.09 | 22%, 9%; 28%, 12% |
| 0.3 of it, divided by the seller's fitted share of the logits | 15% | 1.03 | 22%, 13% |
| **0.2**; 0.35; 0.5 of the operator's gain | 10%; 23%; 30% | 1.01; 1.05; 1.11 | 32%, 27%; 50%, 47%; 70%, 67% |

The **implied margin** is the gain to expect if labels follow the delivered model's own probabilities. With 500 rows
it predicts the test margin better than the labels do (MAE 0.58 against 0.95 on real embeddings). It stops the crafted
penalty at half the price, and covers markets such as GTSRB, where the operator's gain is a fifth of the buyers'.

The **operator's gain** is the implied margin of the seller's linear models for a buyer that holds the reference
set. Only such a measure survives every attack, because a crafted task is an honest task of some other world. Both
are kept. The table's operator's gain is unbounded; the product's has two bounds:

- A forged pilot can memorize the public rows. So the gain is at most what the reference set's own learning curve
  leaves. A seller can still raise its reserve up to that, and to at most one point. With no loss of
  quality, that would add 3% to its earnings on `dermatology`, and 1% on `teacher`.
- A buyer with much data gains less than the operator's buyer. So the gain counts up to 5 points.

Where the reference set is nearly separable, the operator's gain is zero, and only the implied margin remains.
It also ignores non-linear gain, so an MLP buyer on `dermatology` still paid 10% with the free model's labels on its
confident rows. An MLP version of the operator's task is the next thing to try.

## A reserve that reads no label

Every option above reads the validation labels, through the fitted weights. I also tried the margin that the seller's
unfitted pilot implies over the free model on the validation features. These figures are from one synthetic market of
four sellers, with 12 logistic and MLP buyers and 23 honest offers. The cheat takes its cheapest of seven crafted sets.

| Share of that margin | Honest offers over 1.25 times their price | Honest total | The cheat pays, of the honest price without it |
| --- | --- | --- | --- |
| 0 | 0% | 1.00 | 29% |
| 0.25 | 17% | 1.08 | 51% |
| 0.5 | 48% | 1.37 | 95% |

It failed, because honest buyers pay for it. Without labels, a confident seller from a shifted site looks as valuable
as a good one. `test_labels_from_the_free_model_do_not_lower_the_price_of_a_point` is an expected failure.

Purchased evidence is no longer [sold again](bugs/purchased-seller-paid-again.md) for another task. A cheat that buys a
second seller on its real task thus gets the refit from the exchange, for an MLP too.

## Detecting the free model's labels

Labels that are copied from the free model agree with its top class more often than any smooth model explains. I added that class's indicator to a stack of the fused
and the free logits, to raise the price where its weight is significant. Six logistic tasks on each of three synthetic markets:

| Validation labels | Score of the indicator, in deviations | Mean price, of the honest one, by market |
| --- | --- | --- |
| Honest | -0.9 to 3.7 | 100% |
| 20% are the free model's top class | 1.7 to 10.7 | 15 to 42% |
| 40% are drawn from its probabilities | -2.7 to 3.3 | 31 to 53% |
| 70% are | -1.9 to 3.3 | 9 to 16% |

An unsold offer counts as 0. The score finds most of the first attack. But drawn labels are cheaper still, were sold in 14 of 18 tasks, and score like honest ones, so it was not built.

## Not built

- **Noise in the delivered weights.** If it costs honest buyers n points, a buyer that pays for g keeps about
  g / (g + n) of the seller's value after a refit. Halving the cheat's share at the minimum price would cost every
  buyer 0.2 points, and a second purchase would average it away. This is derived, not measured.
- **No sale below the reserve.** No price would exceed the tariff, but a buyer that sees the price can decline it.
