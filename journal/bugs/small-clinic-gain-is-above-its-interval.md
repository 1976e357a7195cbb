# A small clinic's gain was far above its interval

**Found by** an independent model tester of the tutorial.

**How it showed.** For clinics of 2,400 records, seven classes and 512 features, 12 of 12 intervals missed: +12 to +15 points of balanced accuracy for a true +29.

**Cause.** Noise shrinks the surrogate's logits, so its class priors override the rare classes. The score model then subtracted a loss for overfitting, which it had learned from
small tables with wrong labels. The corpus had almost no clean one.

**Fix.** A stack of the surrogate and the free model measures what a recalibration gains. That gain and the scaling law's loss are [new terms](../overfitting-terms.md), scaled by the model's capacity,
the labels' cleanness and the signal in the dropped columns. On three such markets the quotes went from 7 to 14 to 17 to 22, for a true 25 to 29, and their intervals hold.

With 11 to 16 classes, only 74% of the logistic intervals held after that. The labels' cleanness took a hard task for a mislabelled one, and sketch noise counted as a shift by class.
[Further terms](../hidden-gains.md) correct both. On four new markets of that variant, coverage went from 60 to 89%. On 16 markets of the report's generator with 5 to 16 classes, it went from 69 to 100% for
balanced accuracy, and from 78 to 100% for simulated quotes. Those gains are still 8 points too low.

**Tests.** `test_intervals_hold_for_small_clinics_with_wide_features`, for rankings, fast and simulated quotes, and `test_interval_holds_for_small_clinics_with_several_unlisted_classes`.

**Cost.** The stack adds 0.3 to 0.6 ms to each prediction. That doubles a screening prediction from cached parts, on 1,200 to 3,000 validation rows. These intervals are 30 to 55 points wide, and simulated ones up to 70.
