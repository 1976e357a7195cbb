# A refused request stayed `approved`

**Found by** an independent model tester of the console.

**Symptom.** A withdrawal above the balance stayed `approved` without a reason, and could not be rejected. Two requests
with one reference both showed as completed.

**Cause.** An approval had no state for a refusal, and took any transfer with its reference for its own.

**Fix.** A request ends as `failed`, with `failure_reason`. It is completed only by a transfer of its own key. An
approved request can be rejected, and it expires with its requester's or its approver's key.

**Tests.** `test_refused_withdrawal_fails_with_its_reason`,
`test_only_one_of_two_requests_with_one_reference_is_completed`,
`test_approved_admission_ends_with_a_rejection_or_a_later_admission`.

**Cost.** The API has a new status. The log stores it as `rejected` with a reason, so nodes of 0.4.0 show that.
