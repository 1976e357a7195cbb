# A seller's spent epsilon fell after a node's crash

**Found by** a CI run, in `test_kill_and_restart_loses_no_payment_commitment_or_spent_budget`.

**Symptom.** A status showed a spent epsilon of 7.56. The node was killed within 0.25 s, and its successor showed 7.28 until the
seller reconnected. The clinic's own accountant was right throughout.

**Cause.** A status read the latest heartbeat from memory, and a gateway stores heartbeats four times a second.

**Fix.** A status waits until the heartbeats that it shows are stored.

**Test.** `test_status_shows_no_spending_that_a_crash_of_the_node_would_lose`.

**Cost.** Such a status waits for up to two writes for each changed seller, eight at a time, and is `unavailable` if one fails.
