# More evidence for the fast estimate: no gain

Pairs are logistic regression / MLP, in points. MAE is the mean absolute error of the accuracy gain. Each run had one noise seed.

## Problem

[Method 9](direct-intervals.md) is 3.0 points off for MLPs on wide synthetic mixes, where the target is 2.0. Its bias has both signs, by family. An MLP pilot is non-linear only in the
projected columns, and is noisy, so no release shows how much more real training would learn. The exchange does hold several thousand real rows at full width: the buyer's two sets and the reference set.

## Attempts

Each adds terms to the score model, and the same terms as covariates.

| Evidence | Terms |
| --- | --- |
| A second point on the buyer's learning curve | A model trains on the buyer's rows, the reference set and half of the validation rows, and scores the other half. Its gaps to the surrogate, the baseline and its logistic twin, and two blends with the surrogate |
| The tuned free model of the task's kind | Its gap to the surrogate, and their blend |
| The curve of the pilots' ensemble | The mean of the sellers' teachers against their mean and best solo score, their disagreement, and their blend with the surrogate |

The markets were 70 unsealed ones with sellers of 20,000 rows or more: 46 wide synthetic ones of 8 families, and 24 of 6 real image sets with strong cameras or random labels.
They have 184 and 144 requests for each model kind. Sources were left out in five folds, and each fit had 3,000 steps.

| MAE | Wide synthetic | Real |
| --- | --- | --- |
| The surrogate alone | 1.72 / 3.86 | 1.77 / 2.43 |
| Method 9's terms, refitted on these markets | 1.56 / 2.96 | 1.55 / 2.31 |
| With the learning curve | 1.59 / 2.97 | 1.60 / 2.51 |
| With the free model | 1.58 / 3.06 | 1.52 / 2.38 |
| With the ensemble's curve | 1.66 / 3.15 | 1.52 / 2.29 |
| With all three | 1.64 / 3.23 | 1.66 / 2.33 |

Fourteen sources may be too few for more terms. So I also fitted one to three coefficients to the shipped model's errors, leaving out each source. That model had seen these markets, and has
1.33 / 2.44 and 1.16 / 1.54 on them. No term gained more than 0.05.

**I expected the learning curve to help, and it trades one family against another.** Its slope has a correlation of 0.35 with the MLP's error on synthetic markets, and of -0.11 on real ones. It moved the bias on `hypercube` from
-3.8 to -3.0 and on `parts` from -1.8 to -1.0, but on `shells` from +2.0 to +4.6. On `gtsrb` it went from +0.6 to +3.7, probably because both halves of the validation rows show the same physical signs.
Any evidence that trains on validation rows would need the buyer's patient IDs.

## Choice

The constants stay. Nothing was tried for real embeddings of 768 or 2,048 features, or for narrower intervals.
