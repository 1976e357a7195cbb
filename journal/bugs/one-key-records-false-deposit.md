# One operator key could record a false deposit, and buy with it

**Found by** a review of the design of approvals.

**How it showed.** With a threshold set, one key credited a buyer with any amount. The buyer's payments gave sellers real claims, and the buyer their models.

**Cause.** Only withdrawals counted against the threshold.

**Fix.** Deposits take the same path: the ledger keeps their total of 24 hours in the transaction that credits, and one above the threshold awaits a second key.
They have their own total, so that a day's deposits do not use up its withdrawals.

**Test.** `test_one_key_cannot_fund_a_buyer_above_the_threshold`, `test_divided_deposit_awaits_a_second_key` and `test_deposit_needs_no_approval_before_the_upgrade_is_finalized`.

**Cost.** A large deposit needs two people. The row `ledger/deposit-window` and the approval action `record_deposit` are written from cluster version 4 on. Not timed.

**Open.** Whoever creates the first approvers can keep their secrets. Refusing approvers whose secret the exchange had shown to their creator was rejected: the creator can as well
generate the secrets and pass their hashes, or request with one kept key and approve with the other. The exchange has no evidence of who holds a key, so that rule would
only lock out honest markets. `test_key_whose_secret_the_requester_has_received_cannot_approve` stays an expected failure.
A prototype of that rule passed this test, but failed 15 of the 17 tests of approvals that it finished, because their keys are created as in such a market.
