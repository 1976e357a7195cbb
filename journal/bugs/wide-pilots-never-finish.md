# Clinics were charged for pilots that were too large to store

**Found by.** An independent model tester of limits.

**How it showed.** With 4,096 features and 390 classes, the first pilot was charged, and then failed without end.

**Cause.** A pilot's state has three copies of its parameters in one stored value, which holds 15 MiB.

**Fix.** The planner omits a solo pilot or a training job of over 1,310,000 parameters, before any charge. `publish-schema`
refuses a new schema whose logistic pilot is that large. Such a pilot that is already stored ends without a model. The first
attempt kept the MLP pilot for these schemas, but its residual path makes it the larger one. Storing the state in chunks is not
enough: at the other limits, one copy exceeds a value, so plans and results would need new formats too.

**Test.** `test_only_pilots_with_a_storable_state_are_planned`, `test_only_training_jobs_with_a_storable_state_are_planned`,
`test_new_schema_whose_pilot_is_not_storable_is_refused`.

**Cost.** Features and classes cannot both be at their limits. Not timed.
