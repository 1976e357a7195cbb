# A quote ignored merged labels in an append that adds a class

**Found by.** The developers, as a limit of the [fix for merged labels](merged-labels-in-an-append.md).

**Symptom.** Until the next pilots ended, an MLP was quoted 25.5 points (18.9 to 32.1) for a true -3.7, and the clinic was sold.

**Cause.** The teacher under a confusion matrix was built from the earlier sketch, which lacks the new class, so such an append got no matrix.

**Fix.** A new class takes its moments from the listed sketch, and the pilots only separate the earlier classes. For honest, merged and shifted labels on
bimodal classes and Fashion-MNIST, 16 of 16 intervals hold, where 10 did. The honest appends' quotes are unchanged.

**Test.** `test_quote_predicts_the_loss_from_an_append_that_merges_labels_and_adds_a_class`.

**Cost.** For one append with all labels shifted, an MLP's prediction went from 2 to 15 points too low, inside its interval. That seller is not sold.
