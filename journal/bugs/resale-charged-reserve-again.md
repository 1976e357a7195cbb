# A resale charged the reserve again

**Found by** independent model testers of quotes and of the operator's tools.

**Symptom.** After an append, a buyer paid 122,000 cents where the documented reserve allowed 54,083. After an upgrade,
a purchase of 0.1.0 was sold again on the same evidence.

**Cause.** A resale discarded all purchases, so its reserve was measured from the free model. The newer fusion beat the
model of 0.1.0 by a point, which counted as new evidence.

**Fix.** The purchased part of a seller stays in the entitlement, and only [new segments or pilots](purchased-seller-paid-again.md) are sold.

**Tests.** `test_reserve_of_an_append_excludes_the_predictions_that_were_purchased`,
`test_purchased_evidence_is_not_sold_again_for_a_task_that_gains_more_from_it`.

**Cost.** A buyer that wants its purchased evidence fitted to another task, with no new seller, needs `ignore_purchases`
and pays the full price.
