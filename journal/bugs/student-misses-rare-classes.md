# A narrow student missed very rare classes

**Found by** the developers, in the [measurements of distillation](../fusion.md). **Fixed** on the validation rows.

**Symptom.** Under balanced accuracy, with 10 of 12 classes at 0.2% each, a student of 16 units lost 17.7 points of its
teacher's score on new rows, for an allowance of 13.8.

**Cause.** The student saw each class at the buyer's frequency, and spent its few units on the two common ones.

**Fix.** Under that metric, the synthetic rows and the batches are balanced by the teacher's predicted class. Mean loss
on six tasks each, whose seeds were not used for tuning:

| Classes; rare share; units | Allowance | Before | After |
| --- | --- | --- | --- |
| Two modes; 0.2%; 16 | 13.8 | 17.7 | 12.8 |
| Two modes; 0.2%; 18 | 12.6 | 12.9 | 7.6 |
| Two modes; 1%; 16 | 14.4 | 15.0 | 10.0 |
| Two modes; balanced; 16 | 14.2 | 7.9 | 7.9 |
| One mode; four settings of 16 to 128 units | 0.1 | 0.0 | 0.0 |

On the tuning seeds, the loss of 19.3 fell to 14.7 with balanced rows alone, and to 13.4 with balanced batches alone or with
both. Both were best at 18 and 20 units. More noise in the rows did not help consistently. Three times the steps gained 1 to 4 points on four tasks.

**What that left open.** The allowance is a share of a gain that is measured on two validation rows a class, so it is noisy. In the
first two rows of the table, 3 of 12 tasks still exceed it, by up to 6.8 points. A larger factor would underpay the
sellers of the other nine, whose allowance is already up to 10 points too large. A [later fix](narrow-student-misses-gain.md) widens a student that
misses the quoted gain. On new rows the loss can still exceed the allowance, in 1 of 12 tasks by 1.8 points, but `deliverable_interval` is ±35 points there.
A tester then measured 3 of 8 other tasks, by up to 5.1 points. No retry runs there, because the student passes on the validation rows.

**Tests.** `test_narrow_student_learns_very_rare_classes`, and
`test_student_reaches_the_deliverable_gain_with_very_rare_classes`. A [later fix](student-hides-its-loss.md) covers new rows.

**Cost.** One more evaluation of the teacher on the real rows. Other metrics get the same student as before.
