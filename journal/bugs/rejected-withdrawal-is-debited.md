# A withdrawal was debited while its request stayed pending

**Found by** an independent model tester of request histories.

**Symptom.** A repeat succeeded once the threshold allowed it, and its request could then be rejected. A repeat that
raced with the approval stored a second request for the debited withdrawal.

**Cause.** Only an approved request was completed, and a new request ignored a completed one.

**Fix.** The ledger's outcome decides pending requests too, also before a rejection. A repeat of a completed request
returns its transfer.

**Tests.** `test_pending_withdrawal_that_needed_no_approval_is_completed`,
`test_repeat_that_races_with_the_approval_makes_no_second_request`.

**Cost.** While withdrawals are pending, each node reads their outcomes every 2 s, in one request.
