# The delivered model

## Problem

The delivered model imitated pooled training: a surrogate on the sketches, or an MLP distilled at delivery.
It was often no better than the buyer's tuned model, ignored the metric, and its quoted gain was a guess.

## Choice

Fit a weighted sum of logits on the validation rows. Test points over the tuned free model, as accuracy /
balanced accuracy, for single sellers of four synthetic families with the old pilots (prototype figures):

| Model | Logistic | MLP |
| --- | --- | --- |
| Tuned pooled training, or the free model if better | 0.2 / 0.6 | 1.6 / 1.6 |
| The old delivery, or the free model if better | 0.4 / 0.2 | 1.2 / 0.1 |
| The stack without any seller | 0.1 / 0.9 | 0.3 / 1.3 |
| The stack | 2.2 / 3.9 | 3.9 / 5.5 |

I had taken pooled training for the ceiling. It is one only when all parties have the same distribution.
Otherwise a seller's rows swamp the buyer's, and the stack takes just the useful part. So the deliverable
gain is often above the predicted gain. The stack without a seller is free, and prices start from it.

## Options

Accuracy of logistic / MLP tasks with single sellers. Each row is one change, as a difference:

| Change | Real, one distribution | Real, shifted | Synthetic |
| --- | --- | --- | --- |
| One weight for all classes, whatever the seller's counts | 0.0 / 0.0 | -0.3 / -0.2 | -0.5 / -0.7 |
| Only the best free model | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / -0.4 |
| Non-negative weights | 0.0 / 0.0 | 0.0 / 0.0 | -0.1 / -0.7 |
| Separate weights for the table's columns and the residual | 0.0 / 0.0 | 0.0 / 0.0 | 0.0 / 0.0 |
| Add the MLP pilot's mean Jacobian (kept for logistic tasks) | +0.1 / 0.0 | +0.3 / 0.0 | +0.1 / +0.1 |
| Drop the surrogate that is shrunk towards the market prior (kept) | +0.1 / +0.1 | +0.1 / +0.1 | -0.3 / -0.3 |

That surrogate had to go in any case: a small useless seller's is nearly the market's own model, and a
stack would pay it for that. One shrunk towards the reference set instead gains 0.06 on real markets.
Fitting with balanced row weights was no better than subtracting the log priors afterwards.

I expected much from training on the buyer's rows with the pilots' logits as offsets. On eight corpus
markets it gained -0.07 to +0.05, with inputs that were the features, whitened features, the logits or the
pilot's hidden units.

| Weights of a mix's sellers, all markets | Logistic, accuracy / balanced | MLP |
| --- | --- | --- |
| By audited size | 4.70 / 6.31 | 6.40 / 7.84 |
| By how far each seller's own stack moved (the proxy) | 4.75 / 6.51 | 6.36 / 7.88 |
| Fitted, starting from the sizes | 4.76 / 6.32 | 6.42 / 7.85 |
| **Fitted, starting from the proxy (kept)** | 4.82 / 6.61 | 6.44 / 8.13 |

## What limits the value

On GTSRB the delivery has about 0.6 of tuned pooled training's margin. Test points against the stack, for two large
sellers on six real markets, as the range of the markets' means:

| Change | Points |
| --- | --- |
| A second weight for each model, scaled by the class's size | -0.3 to +0.3 |
| Refit each free model's weight with the seller's | 0.0 to +0.2 |
| The estimator's calibrated teacher instead of sketch and linear pilot | -0.2 to +0.3 |
| Add a discriminant with the seller's means and the buyer's covariance | -0.5 to +0.1 |
| Add one that is self-trained on the buyer's rows | -1.2 to +0.2 |
| Weights for each class | -1.3 to +0.2 |
| 10 or 100 times the penalty on intercepts (accuracy) | -0.3 to +0.3 |
| A class that only the validation set lacks keeps its prior (**kept**) | +0.3 and +0.5 balanced on two GTSRB markets, else 0 |
| Add the sketch's quadratic discriminant, for MLP tasks | -0.2 to +2.5 |
| The same without the market prior, which had leaked other sellers' rows | -0.1 to +0.6 |

So the fusion is not the limit. On the two GTSRB markets with many classes, a model without privacy noise would add
1.5 and 3.8 accuracy points. With the rows of the classes that are too small to be listed, it would add 4.4 and 4.2.

## Optimism

The stack is scored on the rows that fitted it. With 600 rows, its score there exceeded that on other rows:

| Sellers | Accuracy | Balanced accuracy | AUROC |
| --- | --- | --- | --- |
| None | 0.57 | 0.35 | 0.08 |
| One / five | 0.61 / 0.91 | 0.51 / 0.69 | 0.09 / 0.19 |
| One / five with random models | 0.70 / 1.05 | 0.35 / 0.96 | 0.14 / 0.28 |

The quote subtracts 0.6 x one row's deviation x effective parameters / rows. The factor was chosen to cover
what the random models add.

## The fused MLP cannot be delivered

I first delivered the sum itself, with all hidden units side by side, because its gain is exact. Review
found that this hands a buyer every purchased pilot, and not the width that it asked for. The buyer now
gets a freshly initialized student. Points against the teacher, as validation / test, on ten tasks:

| Student | Points |
| --- | --- |
| **2,000 steps on real rows and noisy copies (kept)** | 0.0 / -0.1 |
| Temperature 2; with partial whitening; also in 192 directions of the teacher's weights | 0.0 / -0.2; 0.0 / -0.2; -0.1 / -0.2 |
| The last at temperature 4 | +0.1 / 0.0, but equal to the kept one on twenty tasks |
| More noise; a lower learning rate; 100 times the decay | 0.0 / -0.4; 0.0 / -0.3; -0.1 / -0.5 |
| 32; 16; 8 hidden units for every task | -0.6 / -1.3; -2.0 / -3.4; -5.6 / -7.0 |

The student sees the validation inputs, so its realized gain hides part of the loss. The allowance follows
the test loss instead. I chose its three constants by inspection of 28 tasks at five widths: a student
loses about K / H of the gain over the linear fusion, and more once H is below K. It is too small for
balanced accuracy with very rare classes (2.2 against 7.6 points at 32 units in the worst case) and for
24 classes in 8 units. A realized gain below the priced one is refunded.

With 64 units on non-linear families, that student lost 0.95 points of the teacher's expected accuracy, a fifth of
the margin. By itself, each change took that to:

| Change | Loss | Core-seconds |
| --- | --- | --- |
| None | 0.95 | 0.43 |
| 6,000 steps | 0.71 | 1.17 |
| Four times the synthetic rows | 0.85 | 0.73 |
| More noise in them; less | 0.81; 1.13 | 0.43 |
| 2.5 times the learning rate; half | 0.89; 1.04 | 0.42 |
| No extra validation rows in a batch | 0.90 | 0.43 |
| More rows, noise and rate together, at 2,000; 4,000 steps (from 0.90, with a fifth market) | 0.71; 0.56 | 0.46; 0.77 |

The last is kept at 3,000 steps, and the allowance's factor fell from 0.8 to 0.55. The docs' synthetic markets prompted
this, and one was that fifth market, so their priced over delivered gain (0.68 to 0.76) is not held out.

With that schedule, a test found one student's unit at a cosine of 0.97 with a pilot's, against its limit of 0.95. I
removed the weight decay: 0.90 and 0.89 under two BLAS settings, where decay had given 0.97 and 0.88. That is thin
evidence, and the test's maximum over all pairs of units is noisy. The mean best cosine is 0.6, below that of a second
pilot on the same table (0.68).

A linear model needs no student, which would only converge to the same weights. It is a sum of three
models with independent noise and unknown weights. The combination of it and the free models that is
nearest to the linear pilot, found by knowing the pilot, still differs by 6 to 58% of its norm on ten
markets (median 25%). For a seller without pilots the buyer does learn the sketch's linear model.
That distance protects nothing: see [reserve.md](reserve.md).

## Cost

See [pricing-cost.md](pricing-cost.md). At first, on a loaded core with 2 to 20 classes and about 2,500 rows: 3 to 10 ms for a seller's first use on a task,
1 to 4 ms for a new mix of three, and 0.05 ms for the proxy.
