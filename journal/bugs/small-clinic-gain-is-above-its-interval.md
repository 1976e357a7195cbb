# A small clinic's gain was far above its interval

**Found by** an independent model tester of the tutorial. **Partly fixed.**

**How it showed.** For clinics of 2,400 records, seven classes and 512 features, 12 of 12 intervals missed: +12 to +15 points of balanced accuracy for a true +29.

**Cause.** Noise shrinks the surrogate's logits, so its class priors override the rare classes. The score model then subtracted a loss for overfitting, which it had learned from
small tables with wrong labels. The corpus had almost no clean one.

**Fix.** A stack of the surrogate and the free model measures what a recalibration gains. That gain and the scaling law's loss are [new terms](../overfitting-terms.md), scaled by the model's capacity,
the labels' cleanness and the signal in the dropped columns. On three such markets the quotes went from 7 to 14 to 17 to 22, for a true 25 to 29, and their intervals hold.

**Still open.** With many classes that no sketch lists, the gain can still be above the interval. The held-out variant has 74% logistic coverage. Defects for the unlisted share got no weight.

**Tests.** `test_intervals_hold_for_small_clinics_with_wide_features`. `test_interval_holds_for_small_clinics_with_several_unlisted_classes` is the expected failure.

**Cost.** The stack adds 0.3 to 0.6 ms to each prediction. That doubles a screening prediction from cached parts, on 1,200 to 3,000 validation rows. These intervals are 35 to 40 points wide, for 25 to 30.
