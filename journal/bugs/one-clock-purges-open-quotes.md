# One node's clock deleted the market's open quotes

**Found by** an independent model tester of request histories.

**How it showed.** One node's clock was three hours ahead for 15 s. Another node then answered `not_found` for a quote with
an hour left.

**Cause.** Every node purged expired documents by its own clock.

**Fix.** It purges by the earlier of its own clock and the primary's. That alone left the tester's case failing, and cannot help
where node and store share a machine. A purge therefore also ignores a forward step of over a minute until it has lasted six hours.

**Test.** `test_client_whose_clock_is_ahead_purges_no_current_document`.

**Cost.** One command for each purge. After a real correction or a suspension, expired documents stay for up to six more hours.
A node that starts with a wrong clock still purges early if the primary's clock is wrong too. [SQLite was fixed later](wrong-clock-at-start-purges.md).
