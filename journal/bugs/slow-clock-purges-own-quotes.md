# The quotes of a node with a slow clock were purged at once

**Found by** a model, as a lead from [the slow clock's holds](one-clock-voids-holds.md). It was reproduced on a cluster, with one node's clock replaced.

**Symptom.** A node whose clock was three hours behind issued a quote, and the next purge by a right clock deleted it.

**Cause.** The issuing node's clock sets `expires_at`, and the purge follows an hour later. For every other node, that quote had already expired.

**Fix.** The node adds its lag behind the store's clock to the purge time, and does the same for a finished valuation job.
On replicas that clock is the median of their times in the driver's heartbeats, so it needs no primary and no request.
On SQLite it is the purge's clock, which ignores a step back for six hours.

**Tests.** `test_quote_of_a_node_whose_clock_is_behind_is_not_purged_early`, `test_job_of_a_node_whose_clock_is_behind_is_not_purged_early`,
`test_client_whose_clock_is_behind_measures_its_lag` and `test_one_wrong_replica_clock_does_not_change_the_store_time`.

**Cost.** If the slow node also runs the purge, its own quotes are now kept longer by its lag, as other nodes' quotes already were.
An independent model tester measured that on both engines. Purging by the store's clock alone would let one fast clock delete live quotes.
On SQLite, the quotes of the six hours after a real correction backwards are kept longer by that correction.
The signed `expires_at` is unchanged, so other nodes read such a quote but refuse to sell it.
Other purge times still follow the writer's clock: 30 days for a task, 7 for an unconfirmed purchase, and one for a reservation.
`tests/exchange/market/test_lagging_clock_expiry.py` has expected failures for the refused quote and the task.
