# Quotes missed their interval for a rare class

**Found by.** An independent model tester of the estimates.

**Symptom.** With 2% positives, a seller without any was quoted 14.3 AUROC points for a true 2.9. With 120 to 400 positives
among 20,000 rows, 28 of 28 quotes were too low. I then found that wrongly labelled positives were quoted 9 to 12 points too high,
and that sensitivity for one rare class of eight was covered 63% of the time.

**Cause.** The corpus's binary markets have 8% positives or more, and its sensitivity is that of the second most frequent class.

- The free model stands for a class that no sketch lists, with a weight of about 0.2. But the surrogate gives that class
  tiny probabilities, so the free model decided the ranking, and it has the reference set's hundreds of positives.
- A private pilot learns little from a few hundred rows, so a good and a mislabelled class gave similar teachers.

**What failed.**

- A solver tolerance of 1e-7 instead of 1e-4. The AUROC error went from 1.89 to 1.98, so convergence was not the cause.
- Moving every noisy class towards the free model. With mislabelled sellers in the data, the best factor was negative.
- Moving every unlisted class towards the baseline. Small sellers do have rows of such classes, and the bias of their real AUROC
  quotes went from -1.0 to -1.4.

**Fix.** `estimation/rare_classes.py` corrects each class by its rarity. A class that only the buyer probably has moves towards the baseline.
For a listed class, the released mean, projected on the free model's direction, gives the labels' purity: 0.7 to 1.6 for clean
classes of 120 rows or more, 0.5 for half-wrong ones, and 0.0 for wrong ones. A pure class moves towards the free model, and an impure one down.
Accuracy and balanced accuracy only get a wider interval. I fitted the factors by the interval score, on 18 markets with rare classes and about 20
of the corpus. [Accuracy](../earlier-accuracy.md#unusual-sellers) has the result on others.

**Test.** `test_auroc_interval_holds_for_a_seller_with_few_positives`, whose errors fell from 2.5 to 0.3 half-widths or less, and
`test_auroc_interval_holds_for_a_seller_whose_few_positives_are_mislabelled`, from 5 to 0.5.

**Cost.** Intervals for rare classes are about twice as wide. A seller with 50 positives, which no sketch shows, is now quoted 6 points
too low for sensitivity instead of 1, inside its interval.

## MLPs with balanced class weights

**Found by.** An independent model tester of the estimates' fixes.

**Symptom.** With 2% positives and `class_weight="balanced"`, an MLP was quoted 23.8 (16.3 to 31.3) for a true 10.7 under balanced
accuracy, and 4 to 16 points too low under accuracy. Logistic tasks held.

**Cause.** The surrogate trains briefly on soft labels, so it keeps the weighted threshold. A real MLP memorizes its few positives,
and their weight then has no effect. In one market, the recall of the positives was 0.81 for the surrogate and 0.56 in real training.

**What failed.** One exponent for listed and unlisted classes. The surrogate has only the buyer's real rows of an unlisted class, so those
quotes became 8 points too low for balanced accuracy, and 11 of 20 held.

**Fix.** `_correct_class_weights` scores the surrogate with a power of the class weights removed. The exponent grows with the network's
capacity and with the share of the class that sellers list. The prediction moves to that score as far as the surrogate's errors involve rare
classes, and the interval widens by the score's range over nearby exponents. Logistic tasks, unweighted MLPs, ranking metrics and tasks without
a rare class are unchanged.

I fitted the factors on 179 in-process markets and checked them on 112 others: Gaussians and Fashion-MNIST, 0.5 to 8% in the rare class,
16 to 256 hidden units, and one or three sellers. Their true scores are the mean of two runs of `train_mlp`.

| Metric | Intervals that hold, of 112 | Bias | MAE | Half-width |
|---|---|---|---|---|
| Accuracy | 69 → 101 | -6.4 → -0.3 | 7.1 → 2.9 | 7.8 → 7.2 |
| Balanced accuracy | 72 → 104 | 5.3 → -0.4 | 6.1 → 3.6 | 7.0 → 8.6 |

**Test.** `test_weighted_mlp_gain_allows_for_memorized_positives`, which fails for both metrics without the fix.

**Cost.** The wider interval for balanced accuracy. Accuracy with one rare class of five is still 4 points too low, and 16 of 20 intervals
hold (8 before). With half of the rare labels wrong, 12 of 15 hold (11 before). This correction made other tasks worse, and was
[replaced](weighted-mlp-correction-overshoots.md).
