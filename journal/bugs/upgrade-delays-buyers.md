# The upgrade blocked one buyer's quotes, and voided another's payment

**Found by** independent model testers of the operator's tools.

**How it showed.** One buyer's first quote after 400 purchases on 0.1.0 blocked another buyer's quote for 48 s. A payment that was held during the
upgrade was voided with `audit_timeout` if its clinic upgraded 40 s after the nodes.

**Cause.** All 400 models were submitted at once as urgent jobs, which precede every quote. A seller that the gateway refused with
`upgrade_required` counted as silent.

**Fix.** A buyer has one such measurement at a time on a node. A payment waits while its seller is refused for that reason, until its
hold expires. That applies only to quotes of 0.1.0, so no seller can hold later payments by claiming an old version.

**Test.** `test_buyer_has_one_earlier_purchase_measured_at_a_time` and `test_payment_of_the_first_release_waits_for_its_sellers_upgrade`.

**Cost.** A task's first quote measures the earlier purchases on one worker instead of all. This was not timed.
