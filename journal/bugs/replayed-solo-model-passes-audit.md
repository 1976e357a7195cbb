# A seller that replayed its solo model, or returned noise, passed its audit

**Found by** an independent model reviewer of the audits.

**How it showed.** On a cluster, a node that answered every audit round with its stored solo model was paid without reading a record. Pure noise passed for a model of under 500 parameters,
a start that already fits, or a table that had lost a third of a class.

**Cause.** The audit's task was known beforehand, and honest updates had too little signal in those three cases.

**Fix.** The first round is a [secret challenge](../audit-challenge.md). That cluster now voids the replaying seller and pays the honest one.

**Test.** `test_seller_that_replays_its_solo_model_fails`, `test_small_model_fails_if_it_returns_only_noise`, and the others in `test_challenge.py` and `test_audit_challenge.py`.

**Still open.** A node that trains on synthesized or borrowed rows passes (`test_seller_that_trains_on_rows_from_its_solo_model_fails`).

**Cost.** An audit trains for 15 rounds instead of 16, at the same privacy cost. It stores one more state, and with an archive waits once more for the archiver's heartbeat; not timed.
Plans, states and results have a new optional field, which nodes use from cluster version 4. Sellers' messages are unchanged.
