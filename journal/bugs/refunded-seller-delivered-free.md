# A refunded seller was built into the next model

**Found by** an independent model tester of quotes.

**Symptom.** A clinic whose delivery failed, or whose payment was refunded in full, was part of the buyer's next model
and earned nothing.

**Cause.** Delivery trusted the quote's `purchased_sellers`, and every earlier payment that had a result.

**Fix.** Only a line that its seller kept gives ownership. A quote that builds on a refunded seller is refused or voided
with `purchase_refunded`, because its true price may exceed the signed one. If it has already settled, it is delivered
without that seller, at no more than its signed price. I rejected holding it until the earlier delivery ends, because
a backlog would then expire holds.

**Tests.** `test_failed_purchase_enters_no_later_model`, `test_each_segment_is_paid_for_once_and_delivered_only_if_paid`.

**Cost.** A new error code and void reason.
