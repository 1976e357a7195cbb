# A held payment settled after `approve` had excluded its buyer

**Found by.** An independent model tester of request histories.

**Symptom.** A clinic passed its audit while the payment waited for another seller. `approve --buyer other` exited 0,
and the payment then settled in 5 of 6 trials.

**Cause.** `approve` returned once the node's database had the policy, up to a heartbeat before the exchange did. A
settlement could also commit after it had read the old policy.

**Fix.** The node sends changed approvals as the request `ApplyPolicy`. The gateway stores them, voids the excluded held
payments in the ledger, and only then acknowledges. `approve` waits for that. A later hold needs a later audit, whose
answer carries the policy.

**Not possible.** The exchange cannot obey a change on a node that is stopped or cut off. Repeating the audit before
the settlement only shortens the window, and voids the payment of each clinic that disconnects after a passed audit.
In that case `approve` says that such a payment can still settle.

**Test.** `test_applied_policy_voids_a_payment_that_has_passed_its_checks`, `test_approve_waits_for_the_exchange_or_warns`.

**Cost.** One new message. `approve` takes up to a heartbeat interval longer, and up to 30 s while the store is down.
