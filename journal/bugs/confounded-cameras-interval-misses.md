# Intervals missed if a seller's classes came from different cameras

**Found by** an independent model tester who compared releases 0.3.0 and 0.4.0.

**How it showed.** On Fashion-MNIST with two of eight cameras for each class, 10 of 10 intervals missed: 4 to 6 points for a true gain near 0.

**Cause.** Real training exploits the cameras more than a private pilot does, and the more so the more it overfits. The fit had seen such shifts only as offsets of simple families, where the surrogate shows all of the harm.

**Fix.** The corpus has 25 real markets of this kind. The transport gain, scaled by the law's logit noise, is a [new term and defect](../overfitting-terms.md). On three seeds the lower end went from 1.6 to 2.8 to -4.6 to -2.7.
Held-out logistic coverage went from 92 to 96%.

**Still open.** The prediction is only 0.8 points lower, and the price cap ignores a shift by class, as before. A shift that the cameras' common offset hides has no transport gain, so single quotes still miss.

**Tests.** `test_interval_allows_for_measured_class_shifts_and_distant_sites`. `test_interval_holds_if_cameras_are_confounded_with_classes` remains an expected failure.

**Cost.** These markets' intervals are about a tenth to a quarter wider.
