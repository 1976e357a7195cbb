# A wide MLP was delivered with less than its deliverable gain

**Found by** repeated runs of `test_mlp_with_1024_hidden_units_is_quoted_and_delivered`, which failed in 1 of 18.

**Symptom.** A delivered MLP of 1,024 hidden units fell up to 0.65 points short of `deliverable_gain`, where the quote
allows for a loss of 0.1. It disagreed with the fused model on about 1% of the validation rows.

**Cause.** The student's learning rate was tuned at 64 hidden units, and ignored the width. Adam moves every output weight
by that rate, so a wide student never settled.

| Student against an MLP teacher | Disagreement on new rows before, % | After |
| --- | --- | --- |
| 32 Gaussian features; 256, 512, 1,024 units | 2.9, 2.9, 2.7 | 0.1, 0.2, 0.2 |
| 128 Gaussian features | 3.5, 3.9, 4.4 | 1.0, 1.4, 0.9 |
| 128 features of Fashion-MNIST | 3.3, 3.5, 3.5 | 2.6, 2.1, 2.0 |

**What failed.** Four times the steps changed nothing. A lower rate at 128 units also helped, but gave the student a unit
at a cosine of 0.96 with a pilot's, against the limit of 0.95, so widths up to 128 are unchanged.

**Fix.** Above 128 units the rate falls with the width, to a quarter at 512. In 12 runs of that test, the largest shortfall
was 0.2 points.

**Test.** `test_wide_student_agrees_with_its_teacher_on_new_rows`.

**Cost.** None in time. A closer student may also resemble the pilots' units more; in one market the largest cosine was
0.92 at 256 units, before and after.
