# An excluded buyer paid and received the model

**Found by** an independent model tester of presence, and one of the clinic's commands.

**Symptom.** It happened after a rolling restart, with the clinic offline at settlement, 97 s after `approve` following
a store outage, and without any fault directly after `approve`.

**Cause.** Settlement read a view that could be 2 s old, in which an absent seller approved everybody. A node's previous
run kept a frozen copy of the next run's report, because both write the same keys. The clinic repeated its old
heartbeat, policy included, while a charge was unconfirmed.

**Fix.** The policy is [stored](older-report-replaces-newer.md), and settlement reads it linearizably. The clinic sends
a heartbeat before each audit answer, which the gateway stores before the audit covers a payment. Only the budget waits
for a confirmation. A stored report names its run. The sweep voids a waiting payment as soon as the policy excludes it.

My first version skipped the write if the heartbeat equalled the stored one. A test then failed now and then: with
unnumbered heartbeats A, B, A, another node kept B. An audit now always stores the newest.

**Tests.** `test_policies_hold_while_nodes_and_the_store_fail`, `tests/exchange/market/test_consent.py`,
`test_policy_reaches_the_exchange_although_a_charge_is_unconfirmed`.

**Cost.** One more concurrent read for each settlement, and two writes for the first audit after a reconnection. Not
timed.
