# A model that was worse on a class met `min_class_gain=0`

**Found by** a model that compared the documents' promises. It is the twin of the [rounded target](target-compared-with-rounded-score.md).

**How it showed.** The guide promises that no class gets worse, but a model that lost up to half a point on one was sold and delivered. So it was for subgroups.

**Cause.** A minimum is compared with the quote's whole points, which were rounded to the nearest.

**Fix.** A quote rounds each class's and subgroup's gain down, and a delivery checks the downloaded model in the same way. The interval is centered half a point above the stated gain.
An MLP's allowance for distillation still counts by its nearest whole points. Otherwise a class whose recall is unchanged, such as one at 100%, would never meet a minimum of 0. Realized gains keep the nearest point.

**Test.** `test_unrounded_gains_of_a_sold_model_reach_its_minimum_gain`.

**Cost.** Quoted gains are half a point lower on average, and a minimum excludes more mixes. No format changes; not timed.
