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
of the corpus. [Accuracy](../../docs/accuracy.md#unusual-sellers) has the result on others.

**Test.** `test_auroc_interval_holds_for_a_seller_with_few_positives`, whose errors fell from 2.5 to 0.3 half-widths or less, and
`test_auroc_interval_holds_for_a_seller_whose_few_positives_are_mislabelled`, from 5 to 0.5.

**Cost.** Intervals for rare classes are about twice as wide. A seller with 50 positives, which no sketch shows, is now quoted 6 points
too low for sensitivity instead of 1, inside its interval.
