# Intervals missed if a seller's classes came from different cameras

**Found by** an independent model tester who compared releases 0.3.0 and 0.4.0.

**How it showed.** On Fashion-MNIST with two of eight cameras for each class, 10 of 10 intervals missed: 4 to 6 points for a true gain near 0.

**Cause.** Real training exploits the cameras more than a private pilot does, and the more so the more it overfits. The fit had seen such shifts only as offsets of simple families, where the surrogate shows all of the harm.

**Fix.** The corpus has 25 real markets of this kind. The transport gain, scaled by the law's logit noise, is a [new term and defect](../overfitting-terms.md). On three seeds the lower end went from 1.6 to 2.8 to -4.6 to -2.7.
Held-out logistic coverage went from 92 to 96%.

**Still open.** The prediction is only 0.8 points lower, and the price cap ignores a shift by class, as before. A shift that the cameras' common offset hides has no transport gain, so single quotes still miss.

**The price.** New rows do show what such a seller is paid for, because a price is at most the delivered model's margin. These are sales on Fashion-MNIST features, with 20,000 test rows:

| Seller's cameras | Sold | Priced gain | Margin on test rows | Over 0.5 short | True pooled gain |
| --- | --- | --- | --- | --- | --- |
| All | 34 of 34 | 4.0 | 4.2 | 4 | 16.6 |
| One | 30 of 34 | 2.3 | 2.3 | 3 | 11.2 |
| Two for each class | 12 of 32 | 1.0 | 1.0 | 1 | -0.5 |
| One for each class | 8 of 32 | 0.7 | 0.7 | 1 | -6.5 |

But 18 of those 20 prices exceed the pooled gain, which the cap should prevent. The reserve sets about half of them. Letting the cap's interval read the transport gain lowers the cap by only 0.2 to 0.6 points.
The prediction itself is too high by up to two thirds of the transport gain of 9 to 24 points. Four honest sites with a signal of their own have 19 to 21, and true gains above their prediction.
So a deduction of a third of it would remove their whole cap, for priced gains of 4.3 to 5.8 points. Neither was kept.

**Tests.** `test_interval_allows_for_measured_class_shifts_and_distant_sites`. `test_interval_holds_if_cameras_are_confounded_with_classes` remains an expected failure.

**Cost.** These markets' intervals are about a tenth to a quarter wider.
