# A self-reported size changed prices

**Found by** an independent model tester of access and audits.

**Symptom.** With the same sketch and updates, a lower `unit_count` changed 5 to 9 of 32 prices, in both directions.

**Cause.** A pilot's effective size came from its plan, and so from `unit_count`, `fresh_pilot_rho`, `order` and
`pilot_row_weight`. It weights the MLP teacher, is a covariate of the estimate, and selects among generations.

**Fix.** A solo pilot is credited with the size of the plan for its audited rows and the default budget, which the
calibration assumes too. The planned size remains only in the outcome audit's allowance for noise.

The other fields end elsewhere. The training budget and row weight plan a job, whose model is scored. The rest of the
budget and the enrollment flags are only displayed. `TrainingOpened` gives a round index, and its other fields are
unread. A checkpoint is only returned to its seller.

**Tests.** `test_no_reported_field_changes_a_price`.

**Cost.** A clinic with a low ceiling or several records a patient can have its noisier pilot weighted too highly, and a
later generation counts as a fresh pilot of the grown table. I did not measure the effect on accuracy. Stored pilots
keep their size, so that open quotes deliver what they state.
