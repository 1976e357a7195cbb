# A rejection that raced an approval was logged as the approver's failure

**Found by** an independent model tester, in a soak with faults.

**How it showed.** `reject_request` succeeded, but the request ended as `failed`, decided by its approver, with the reason "the request is rejected". No funds moved.

**Cause.** An approved transfer is stopped by a refusal in the ledger, and its end is logged afterwards. If the approver's call or the sweep read that refusal first,
it logged a failure. An expiry had the same race.

**Fix.** The stored refusal names the key that rejected, and whoever reads it logs that rejection, or that expiry. This also holds after a crash between the two writes.

**Test.** `test_rejection_that_the_ledger_has_stored_is_logged_as_one`. `test_approved_withdrawal_that_has_ended_moves_no_funds` no longer accepts `failed`.

**Cost.** None. The key is in the refusal's message, so the format is unchanged.
