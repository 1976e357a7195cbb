# One node's clock deleted the market's open quotes

**Found by** an independent model tester of request histories.

**How it showed.** One node's clock was three hours ahead for 15 s. Another node then answered `not_found` for a quote with
an hour left.

**Cause.** Every node purged expired documents by its own clock.

**Fix.** It purges by the earlier of its own clock and the primary's. Nodes on SQLite share one machine, and so one clock.

**Test.** `test_client_whose_clock_is_ahead_purges_no_current_document`.

**Cost.** One command for each purge. A node and the primary that are both ahead, as on one machine, still purge early.
