# Stating doubt, and consent in the ledger

**Problem.** Three known issues gave a reason that the exchange could not know: `offline` for a seller that its own outage had kept out,
`unresponsive` for one that was leaving a partitioned gateway, and `buyer_not_approved` for 15 s after an approval. Earlier attempts
tried to remove the doubt, and [failed](bugs/restarted-seller-keeps-old-policy.md), because the messages are the same in both cases.

**Decision.** The exchange says `presence_unconfirmed` or `policy_unconfirmed`. A policy's reason is definite only if every process
with the seller's key gives it. The delays remain. The three expected failures demanded no delay, so their successors assert a true reason.

**What the SDK retries.** Only a refusal, and only if the unconfirmed sellers could make it succeed. Retrying partial quotes too was
rejected without a measurement: each quote that names a frozen seller would wait 11 s for it, and no quote may wait on one seller.
Answering `unavailable` was rejected because the SDK would mark a healthy node as failed. The retry stays at its node, which has the task's cache.

**Policies in the ledger.** Settlement read rosters and consents, and then committed. A change in between won only by voiding every
held payment that it excluded. Now `SettlePayment` reads `ledger/policy/`, and that path and both refreshes are gone. The sweep still
voids a payment that waits for an audit, by the same rule, only to return the escrow early.

| Option | Outcome |
| --- | --- |
| Only a version in the ledger, named by the quote | Rejected. Approving one more buyer would void everybody's payments |
| The whole heartbeat in the ledger | Rejected. Its spending changes with each training round, which would take the ledger's lock |
| Write the policy only when it differs | Unsafe. With A, B and A again, a delayed write of B would win |
| The policy and its version, written when it differs, at `approve`, and before an audit passes | Chosen |

The last one needs no migration, since every payout follows an audit, and no change of the gateway protocol. Quotes still read the consent feed.

**Wrong guesses.** Leaving heartbeats to the background write failed `test_excluded_buyer_cannot_settle_while_the_seller_is_offline`,
because the settling node knew a policy that the ledger got 0.25 s later. It now flushes those first. And a restore keeps
the ledger but not the consents, so a greeting must take the seller's number from both.
