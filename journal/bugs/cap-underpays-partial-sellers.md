# The price cap underpays a seller that lacks some classes

**Found by** the developers. **Not fixed.**

**The first test showed something else.** Its seller, with 9 of 12 classes, seemed to earn 41% of its gain. The cap was 12.7
points and the price 4.2, so the cap did not apply. The test measured the gain from the free ensemble, which was 5.6 points
worse than the tuned free model. From the right model, eight validation sets gave a mean price of 5.9 for a gain of 6.4.

**Symptom.** The cap does apply where pooled training gains little, because the missing classes lose weight. With 6 of 12 classes
and 60 training rows, a seller earns 3.1 points, its reserve, for a delivered 6.0. The test now has that case.

**Cause.** The cap is the predicted gain of training on the seller's rows. The delivered model also corrects the class priors.

**Attempt.** Cap by the prediction at the seller's best weight. I measured that as tasks with `weighting="optimized"`. Mean of six
tasks, in points, where an unsold offer counts as 0:

| Seller's classes; training rows | Delivered | Price | At the best weight |
| --- | --- | --- | --- |
| 6; 36 | 7.5 | 6.3 | 6.9 |
| 6; 120 | 5.2 | 0.5 | 3.7 |
| 9; 360 | 4.4 | 3.4 | 4.5 |

But cheats earn more. On 72 tasks of the `scarce` markets of `calibration.price_cap`, the worst cheat's excess over the pooled gain of
its real records rose from 0.1 to 1.8 points, for a limit of 0.5. I did not try it only for sellers that lack a class, because a
cheat can omit one.

**Second attempt.** Let the cap be at least the margin that the audited sketch alone delivers. A seller of 6 of 12 classes then earned 4.2 points instead of 1.8, of a margin of 4.6,
and the cheats of `calibration.price_cap` earned no more on 16 tasks. But a seller of those classes that pads its table eightfold with jittered copies earned 1.3 times its honest twin, instead of 0.8 to 0.9 times. It was not kept.

**Third attempt.** For a mix that lacks a class, also allow the cap of pooled training with balanced class weights, which corrects the priors as the delivered model does.
These are mean points over 24 logistic tasks, for a seller of 6 of 12 classes:

| Seller | Margin on test rows | Price | With that cap |
| --- | --- | --- | --- |
| 12,000 rows | 5.6 | 3.1 | 5.1 |
| 1,500 rows | 4.4 | 3.1 | 3.7 |
| The same 1,500, padded eightfold with jittered copies | 5.0 | 2.5 | 4.6 |

It pays honest sellers 85 to 92% of their margin. But padding then earns 1.24 times its honest twin instead of 0.83, so it was not kept.

**Test.** The expected failure `test_seller_without_some_classes_is_paid_for_most_of_the_delivered_gain`.
