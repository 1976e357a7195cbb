# During a rolling upgrade, a withdrawal's completion was logged twice

**Found by** an independent model tester, who rolled a loaded market from 0.4.0 to 0.5.0, back, and forward again.

**Symptom.** For 2 of 58 approved withdrawals, the action log had two entries `complete_request`. Each was debited once.

**Cause.** A node of 0.5.0 logs the completion of any withdrawal that the ledger has recorded. The node of 0.4.0 that had made
the withdrawal logged it again, because it recognizes a completion only by a `request_hash`, which the new entry lacked.

**Fix.** The entry that ends an approval has that hash again.

**Tests.** `test_completion_is_logged_once_beside_a_node_of_the_previous_release`.

**Cost.** None. The field exists in 0.4.0.
