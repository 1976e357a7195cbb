# A student can relearn the direction of a pilot's hidden unit

**Found by** an independent model review of the tests. **Open.**

**Symptom.** The test of a delivered MLP requires each unit's cosine with the fused pilot's units to be under 0.95, and
within 0.05 of the largest with a pilot that is not fused. A widened student missed that by 0.02, and the limit for it became 0.98.
With other privacy noise, 11 of 24 deliveries miss it, most of them not widened, and the largest cosine is 0.96. Release 0.2.0 has the
same first students, and passed on the test's seed.

**Cause.** The student starts from random weights, but it imitates a function that contains the pilot's noise.

**Not fixed.** No fix was tried. A [closer student](wide-student-loses-gain.md) is also more similar, so a less similar one may lose gain.

**Tests.** The limit on the first seed is 0.95 again for every student.
`test_no_delivered_unit_is_much_more_similar_to_the_fused_pilot_than_to_another` asserts both limits on 24 seeds, and is an expected failure.
