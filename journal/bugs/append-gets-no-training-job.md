# An append got no second training job

**Found by** an independent model tester of purchases. It is the documented behavior, and led to no change of it.

**Symptom.** After one job on 100,000 rows, a clinic appended 300,000. Later purchases ran no job, although their offered gain was 4 points higher than the deliverable one.

**Cause.** A job runs once for each mix and width, and an append leaves the earlier job valid. The code's reason, that budgets only shrink, was false for the new rows.

**Decision.** The append's pilots are priced and delivered, and no price includes a job. In the tester's runs the delivered gain was 31.6 points in one case and 31.5 in the other,
with and without a job on all rows. A second job would spend patients' privacy for that. The guide to payments now states the rule for appends.
