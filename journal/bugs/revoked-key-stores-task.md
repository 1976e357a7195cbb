# A request in progress stored its task or quote after its key's revocation

**Found by** an independent model tester, in a review of [the check at the commit](revoked-key-commits-late.md).

**How it showed.** A task that was training, a quote that was queued and a job's submission all succeeded after the revocation of their key had returned.

**Cause.** The key was checked only before the handler, which can run for minutes.

**Fix.** The key's hash follows the request, also to another node. The node that writes checks it against a majority directly before it stores a task, a quote or a job,
or cancels one. A ranking, a price curve and a waiting simulation are checked before they return. A job that was accepted earlier is the buyer's, and continues.

**Test.** `test_task_or_valuation_is_stored_only_with_a_valid_key` and `test_quote_is_stored_only_with_a_valid_key`.

**Cost.** One more read of the directory for each such request, and for each poll of a waiting simulation. Not timed. Two keys that upload one task at once each prepare it.
The calls between nodes have one more field; only nodes with the same code exchange them.

**Open.** A node that pauses between that check and its write still writes. A conditional write was rejected: a quote is stored without a primary, so it can have no condition,
and a row in each buyer store would make a revocation wait for that store. `test_task_is_not_stored_if_its_node_pauses_after_the_last_check` is an expected failure.
