# A student can relearn the direction of a pilot's hidden unit

**Found by** an independent model review of the tests. **Partly fixed.**

**Symptom.** The test of a delivered MLP requires each unit's cosine with the fused pilot's units to be under 0.95, and
within 0.05 of the largest with a pilot that is not fused. A widened student missed that by 0.02, and the limit for it became 0.98.
With other privacy noise, 11 of 24 deliveries miss it, most of them not widened, and the largest cosine is 0.96. Release 0.2.0 has the
same first students, and passed on the test's seed. On another processor it failed, with 0.945 against a limit of 0.932.

**Cause.** The student starts from random weights, but it imitates a function that contains the pilot's noise.

**Fix.** After distillation, each unit with a cosine over 0.75 to a pilot's is rotated to 0.7, and the network trains for 200 more steps, three times over.
A last rotation follows. On the test's market, 24 of 48 first students missed the limit before, and 0 of 192 deliveries afterwards. A limit of 0.85 still missed in 4 of 48.
Accuracy on new rows changed by under 0.01 points on average.

**Limit.** The first student is kept if the cross-entropy would rise by over 0.002. It rose by 0.11 to 0.16 for 16 units and 12 classes on 32 features, and by 0.02 for 64 units on 32 features.

**Tests.** `test_no_delivered_unit_is_much_more_similar_to_the_fused_pilot_than_to_another` asserts the limits of 0.2.0 on 24 seeds.
`test_student_that_needs_the_private_directions_is_not_worsened` covers the limit, and `test_student_relearns_no_unit_that_dominates_its_teacher` is expected to fail.

**Cost.** 4 to 14% more processor time for each student.
