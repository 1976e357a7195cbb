# `--purpose none` still sold the pilots

**Found by** an independent model tester of the clinic's commands.

**Symptom.** Quotes priced and delivered the pilots that had run before the command.

**Cause.** Only the scheduling of new pilots read `approved_purposes`.

**Fix.** A profile is built without withheld pilots, and is not quoted while it still has them. A payment for them is
voided with `purpose_not_approved`. Finished training jobs had the same defect, and are no longer delivered without
approval.

**Tests.** `test_pilots_are_not_sold_without_approval`, `test_finished_job_is_not_delivered_without_approval`.

**Cost.** Each change rebuilds one profile. A search can omit the seller as `evidence_pending` until the next refresh,
at most 5 s later.
