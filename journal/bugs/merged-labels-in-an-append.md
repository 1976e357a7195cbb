# A quote ignored an append that merges labels

**Found by.** An independent model tester of the quotes' fixes.

**Symptom.** A clinic with 16,000 rows appended 32,000 in which each odd label was recorded as the even one. Until the next pilots had ended,
an MLP was quoted 29.4 points (23.0 to 35.7) for a true -9.2, and the clinic was sold. On Fashion-MNIST, a logistic quote was 28 points too high.

**Cause.** A class counted as [relabelled](relabelled-append-missing-from-prediction.md) only if its appended mean was much nearer to
another class's. A merged class's mean moves half as far.

**What failed.**

- Replacing the pilots by the sketch, as for a permutation. Where that already happened, such as for an append with one label, MLP quotes were
  still 27 to 45 points too high: one Gaussian does not describe a mixture of classes.
- A test of the means alone. It took an honest append at 0.6 times the scale for one with up to 31% wrong labels.
- Lowering the logistic prediction like the MLP's. That helps on real rows, but was 5 points too low for one mislabelled Gaussian class.

**Fix.** `market/label_confusion.py` fits each label's appended mean as a mixture of the earlier class means. If that explains its shift beyond the noise,
and its variance has not fallen, the mixture is a row of a confusion matrix. The earlier pilots then predict the class, and the matrix the label.
The row model takes a part of those errors for privacy noise, so a term in their share lowers an MLP's score and widens both intervals.
With five kinds of merged or shifted labels, in appends of half and twice the table, on bimodal classes and Fashion-MNIST:

| Accuracy, 20 quotes | Intervals that hold | MAE | On a new seed |
|---|---|---|---|
| Logistic | 8 → 18 | 6.3 → 2.5 | 18, and 2.3 |
| MLP | 5 → 20 | 17.3 → 3.3 | 20, and 3.4 |

**Test.** `test_quote_predicts_the_loss_from_an_append_that_merges_pairs_of_labels`, `test_append_from_another_device_has_no_random_labels`.

**Cost.** Such a profile builds its teachers up to three times. Of 680 honest appends, some from another site, scale or offset, none measured over 1% confused rows.
The remaining misses are logistic quotes on Fashion-MNIST, where two thirds of the table have one or two labels: -33 for a true -47, and not sold.
[A later fix](relabelled-rows-count-as-erased.md) widens those intervals.
Later fixes cover [noisier features](noisy-append-taken-for-wrong-labels.md) and [an append that also adds a class](merged-labels-beside-a-new-class.md).
