# A seller whose classes come from different cameras was quoted too high

**Found by.** An independent model tester of the estimates.

**Symptom.** With two of eight cameras for each class, a seller was quoted 5.4 points (3.7 to 7.2) for a true -0.2.
The Wasserstein distance only shortlisted sellers.

**Cause.** Training learns the camera, and the evidence shows less of that than the rows do. The error of logistic
accuracy, with two cameras / one camera a class:

| Evidence | Gaussians | Fashion-MNIST |
| --- | --- | --- |
| As released | 3.2 / 2.9 | 5.0 / 9.1 |
| An exact sketch | 0.8 / 0.8 | 3.3 / 5.6 |
| Pilots with 100 times the rho | -0.2 / 0.0 | 2.4 / 5.5 |
| Both | 0.3 / 1.0 | 2.4 / 4.9 |

So privacy noise explains nearly all of it on Gaussians, and half on real rows. The corpus has no such seller.

**What failed.**

- The distance alone. A harmless seller with one site had the same squared distance by class (3.7) as the confounded
  one (3.3). The term for the covariances was 11 for a clean seller and 13 for both.
- The seller's variance along the displacement, which is too low in truth. Denoising restores the prior's.
- Only the displacement that is orthogonal to the class means. It gave clean sellers a gain of 2 to 9 points.
- The transport gain without a test of the distance. Clustered validation rows then raised the error on real markets
  from 1.97 to 2.18.
- A shift that ignores the sketch's noise. With 32 features and 40,000 rows the surrogate is exact, and a test that
  had passed was 3 points low.

**Fix.** `estimation/class_shift.py` transports each class of the validation rows to the pooled rows' mean, less the common
shift, and measures what the logistic surrogate gains. That was about 0 for a clean seller, 2 for one site, 10 to 16 for
confounded ones, and negative with random label errors. It counts as far as the distance by class exceeds sampling error and the common
distance. A saturating function of it lowers the score and widens the interval. I chose its five factors on eight confounded
markets of four sources, and on corpus markets. [Accuracy](../earlier-accuracy.md#unusual-sellers) has the result on others.

**Test.** `test_interval_holds_for_a_seller_whose_classes_come_from_different_cameras`, whose error fell from 3.8 to 0.9
half-widths, and `test_cameras_that_all_classes_share_need_no_correction`.

**A regression.** At first the wider interval also lowered the price cap. That halved the prices of the test market's honest
sellers, whose sites each show the label in another feature (2.4 to 3.6 points for 4.7 to 6.6). The cap now omits this widening,
so a confounded seller can again be paid above its pooled gain, though never above its delivered margin.
`test_site_with_its_own_signal_is_paid_for_most_of_its_gain` shows it. The wide interval of such a site is still open.

**Cost.** Such a seller's interval is about ±4.5 points. The estimate is still up to 6 points
too high for one camera a class on Fashion-MNIST, and 2 too low for mild confounding on plankton. On new markets, 15 MLP quotes
were 2.4 points too low on average, from 0.9.
