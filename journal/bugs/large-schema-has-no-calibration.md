# Schemas of over 128 classes had no calibration

**Found by** a review of [the class limit](../class-limit.md).

**How it showed.** No market of the corpus used the sampled surrogate, so nothing showed that its intervals hold. They were widened for the extrapolation.

**Cause.** The corpus had at most 114 classes.

**Fix.** The [last fit](../overfitting-terms.md) read four markets of up to 241 classes, whose intervals hold 97 / 98% of the time for logistic regression / MLPs. Two held-out ones hold 94%.
The network's weights were not refitted on them. Beyond 241 classes the interval still widens, and the variant of 300 to 450 classes was not scored.

**Test.** `test_calibration_has_schemas_of_over_128_classes`.

**Cost.** None. These intervals are a quarter narrower.
