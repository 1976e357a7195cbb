# The allowance for distillation hid a seller's gain on many classes

**Found by** an independent model tester of clinics and purchases.

**How it showed.** With 40 classes of two modes each, an MLP task was told `no_gain`, although a student of its width beat the free alternative by 6 to 16 points. At 256 units, it was quoted 87.0 and got 93.5.

**Cause.** The allowance was a share of the fusion's whole gain over a linear one. The tuned free MLP has the student's width, and had most of that gain already.

**Fix.** The share applies to the gain over the better of those two, and is at most three quarters. A student that misses the quote is [widened](student-hides-its-loss.md) as before.
These are accuracies in one market of each kind. The first student's is on test rows:

| Classes; hidden units | Free | Fusion | First student | Quoted before | Quoted now | Delivered width |
| --- | --- | --- | --- | --- | --- | --- |
| 40; 16 | 39.0 | 94.0 | 50.6 | unsold | 46.8 | 32 |
| 40; 32 | 70.2 | 94.0 | 81.8 | unsold | 72.6 | 40 |
| 40; 64 | 84.5 | 94.2 | 93.8 | unsold | 89.6 | 64 |
| 40; 256 | 88.5 | 94.2 | 94.4 | unsold | 93.4 | 256 |
| 12; 16 | 62.8 | 75.9 | 65.4 | 65.2 | 68.8 | 20 |
| 12; 32 | 71.3 | 75.9 | 74.9 | unsold | 74.8 | 32 |
| 12; 64 | 71.4 | 75.7 | 74.8 | 73.0 | 75.1 | 64 |
| 12; 256 | 72.7 | 75.7 | 74.6 | 75.0 | 75.5 | 256 |

The bound of three quarters is the first row's own loss, so it is not held out. Under two hidden units a class, the quote is still far below the widened student.

**Test.** `test_seller_of_many_nonlinear_classes_is_sold_if_its_student_gains`.

**Cost.** MLP tasks whose free model is non-linear cost more, up to the cap, and their students are widened more often. No format changes; not timed.
