# The quotes of a node with a slow clock were purged at once

**Found by** a model, as a lead from [the slow clock's holds](one-clock-voids-holds.md). It was reproduced in one process, with a replaced clock. Open.

**Symptom.** A node whose clock was three hours behind issued a quote, and the next purge by a right clock deleted it.

**Cause.** The issuing node's clock sets `expires_at`, and the purge follows an hour later. For every other node, that quote had already expired.

**Fix.** None was tried. The node could add its lag behind the primary's clock, but quotes are issued without a primary, and SQLite has no such clock.
The quote would only stay readable, because other nodes would still refuse to sell it. A sold quote is stored again from its signed copy.

**Test.** `test_quote_of_a_node_whose_clock_is_behind_is_not_purged_early` is expected to fail.
