# A delivered MLP can be wider than the task's

**Found by** an independent model reviewer of [the documents' promises](../contradictory-promises.md). **Not fixed.**

**Symptom.** The guide of 0.4.0 said that the delivered MLP has the width of the task's first layer. It can have up to 8 times that, as another page said.

**Cause.** A quote measures the fused model, and only estimates what distillation loses. A student that misses the quoted gain, or that of a class or subgroup, is replaced by a wider one.

**Attempt.** Keep the width, and continue the same student five times instead. Of 48 purchases on 12 generated markets of 12 classes, 8 are widened today. All have 16 units and bimodal classes:

| Student | Fails the check of the quoted gains | Mean gain on 20,000 test rows, less the quoted gain |
| --- | --- | --- |
| Widened | 0 of 8 | 7.8 |
| Continued | 7 of 8 | 1.2 |
| Continued, with half of each batch from the validation rows | 4 of 8 | 1.0 |

So the width would cost these buyers over 6 points, and break the promise of the quoted gains. It was not kept.
Keeping both promises needs a distillation for each quoted mix, before the payment, which was not tried.

**Test.** The expected failure `test_delivered_mlp_has_the_quoted_gains_at_the_tasks_width`.
