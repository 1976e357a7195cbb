# A quote ignored an append with permuted labels

**Found by** the developers, as a twin of [the missing appended classes](appended-classes-missing-from-prediction.md), in
simulation.

**Symptom.** A clinic with 15,000 records appended 35,000 whose labels were permuted. Until the next pilots had ended,
quotes predicted 13 to 33 points for a true -23 to -32, and sold the clinic. With the permutation in the first segment,
they predicted -28 to -38 for a true 7 to 21.

**Cause.** The teachers followed the earlier pilots for all listed rows.

**Fix.** A class counts as relabelled if the mean of its appended rows, less the offset that all classes share, is much
nearer to another class's earlier mean than to its own, beyond the privacy noise. The sketch's model then replaces the
pilot for it: the linear one once a tenth of the class is appended, and the MLP one at 30%. An MLP's interval widens
from a tenth.
An append of a single class has no shared offset. Subtracting one hid its relabelling, and cost 6 to 7 points of
prediction. The first quotes now predict -24 to -28, and 4 to 8.

**Test.** `tests/valuation/test_appended_classes.py`.

**Cost.** Until the next pilots end, such an MLP quote has an interval of up to ±50 points, and may sell nothing although
the earlier pilots would gain.

## Random labels

**Symptom.** Random labels move no class's mean to another's, so they were not detected. With 80% of the rows
appended at random, MLP quotes were 4 to 9 points too high, and 4 of 5 intervals missed. Ignoring the pilots is worse: with
half of the rows at random, it predicts 7 points for a true 28, where they predict 34.
With 9,000 random rows on 3,000 of Fashion-MNIST, a quote was 11.3 (2.7 to 19.8) for a true -18.8.

**Cause.** The rate of label errors came from the earlier pilots' histograms. After the next pilots, the same quotes held.

**Fix.** `market/appended_errors.py` compares the scatter of the class means before and in the append, less their noise. Random labels
contract it, and an offset or a permutation does not. A smaller scale does, so the variance within the classes is the unit. The contraction
gives error rates within 0.07 of the next pilots'. The earlier pilots' boundaries are still too good, so a term in the squared share of such rows
lowers the score and widens the interval. I chose its two factors on one seed. On two others, with 20 to 100% of an append at random on
Gaussians, bimodal classes and Fashion-MNIST:

| Accuracy and AUROC, 72 quotes each | Intervals that hold | Accuracy: bias | Half-width |
|---|---|---|---|
| Logistic | 58 → 68 | 1.5 → -0.6 | 1.6 → 2.0 |
| MLP | 44 → 69 | 6.3 → -0.6 | 5.6 → 10.1 |

These figures include the [confusion matrix](merged-labels-in-an-append.md).

**Test.** `test_quote_predicts_the_loss_from_an_append_with_random_labels`, `test_error_rates_include_the_random_labels_of_an_append`.

**Cost.** Prices for such appends fell by under 1%. Of 480 honest appends, also with another offset, scale, noise or class shares, none measured over 9% random
rows, and only those at 0.6 times the scale over 2%. An append of harder cases, with nearer class means, looks like one with wrong labels.
