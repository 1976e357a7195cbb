# Review of keys, approvals and events

An independent review of [node keys](keys.md), [rolling upgrades](rolling-upgrades.md) and [teams](teams.md). The first three faults below were found by
reading the code, and the fourth was known. Each has a test.

## Faults

| Fault | Cause | Fix |
| --- | --- | --- |
| A quote forged with a stolen node key could be paid after the key's revocation | A refused payment leaves a purchase, which counted as the exchange's own copy. Under a true quote's ID, it would even have been delivered instead of that quote | A purchase counts only with a payment in the ledger. A stored quote that differs from the paid one is verified too |
| A request of a stolen operator's primary key could be approved after that key was replaced | Both keys are named `primary`. The request could be for the thief's own approver key | The log records the primary key's hash, and an open request ends with it |
| After a restore, a follower could skip audit events without an error | Only the journal's half of a cursor had a hash. The audit log reuses lost numbers, and audits add no journal entry | Each item has a random nonce, which its cursor names |
| A restore revived revoked named keys and replaced primary keys | Only the store knew them | Each node keeps their hashes in a file, refuses them from its start, and appends those that the log has lost |

For the last one, the archive was no option: the revocation is lost exactly when the archive lacks it or is ignored. Copying the successor's hash too would
keep a replaced key's owner connected, but nodes would then need to agree on the latest one. A set that only grows needs no order, and the operator admits that party again.

## Limits

- A node copies a revocation in the background, after it is acknowledged. It is lost if the store and every node fail before that.
- A revoked party, unlike a key, is active again after a restore to an earlier time.
- An `approved` request cannot be rejected, because its withdrawal may be in progress. Revoking its requester's key prevents its use.
- A payment that is recovered from its receipt counts against no limit if it began before receipts signed the charged keys and the month.
- The readers of earlier formats [outside `migrations`](rolling-upgrades.md#earlier-formats-outside-migrations) remain.

## Programs of 0.3.0

The code blocks of that release's README and its buyer, clinic, deployment and operator guides were run with its own tests against this package.
Unchanged, they fail at two changes that the changelog lists: `builds_on` is gone, and `add` and `check` need record IDs and a patient option.
With those edits, every block runs. Two of the old assertions differ: the text of a printed quote, and an erasure's count of stored records.

`benchmarks.upgrade` from 0.3.0, with 3 sellers and 2 buyers on two shared cores, answered 343 quotes without an error, delivered all 8 payments,
and changed no balance total, budget or task ID. It had crashed with fewer sellers than its largest mix.
