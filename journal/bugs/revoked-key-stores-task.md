# A request in progress stored its task or quote after its key's revocation

**Found by** an independent model tester, in a review of [the check at the commit](revoked-key-commits-late.md).

**How it showed.** A task that was training, a quote that was queued and a job's submission all succeeded after the revocation of their key had returned.

**Cause.** The key was checked only before the handler, which can run for minutes.

**Fix.** The key's hash follows the request, also to another node. The node that writes checks it against a majority directly before it stores a task, a quote or a job,
or cancels one. A ranking, a price curve and a waiting simulation are checked before they return. A job that was accepted earlier is the buyer's, and continues.

**Test.** `test_task_or_valuation_is_stored_only_with_a_valid_key` and `test_quote_is_stored_only_with_a_valid_key`.

**Cost.** One more read of the directory for each such request, and for each poll of a waiting simulation. Not timed. Two keys that upload one task at once each prepare it.
The calls between nodes have one more field; only nodes with the same code exchange them.

## A pause between the check and the write

**Fix.** Each change of a party or its keys also writes the row `directory/party-change/PARTY`. The write of a task or a job is conditional on that row's revision from before the check.
A quote is stored without a primary, so it can have no condition. Its node checks the key again after the write, and deletes the quote instead of returning it.

**Test.** `test_write_that_reaches_the_store_after_the_revocation_leaves_nothing`.

**Cost.** One more read of the directory for each quote, two more reads for each task, and one for each job. Not timed. A revocation at a node of 0.4.0 does not write the row.
If the node ends or loses the store between a quote's write and its deletion, the buyer's other keys see that quote until it is purged.

## The same pause with a separate buyer store

**Fix.** Before a revocation or another change of a buyer returns, it writes such a row to the buyer's store too. It is a runtime row, which no archive holds, under a prefix that 0.4.0 also treats so.

**Tests.** `test_revocation_ends_a_paused_write_to_a_buyer_store`, `test_revocation_returns_while_the_buyer_store_is_down`.

**Cost.** One write for each such change, which waits up to 2 s for a silent store, and one more read of the buyer store for each task. Not timed.

A second model tester paused a node inside the task's transaction on healthy replicas. That transaction blocked the row's write for over 2 s, and committed after the revocation had returned, in 3 of 65 pauses.
The server aborts it after at most 4.5 s. So the 2 s now limit only a read of the row, and the write may then take 8 s: `test_revocation_awaits_a_blocked_write_if_the_buyer_store_answers_reads`.
That costs one more read for each change. A store that answers reads but no writes, such as SQLite whose lock a paused node holds, delays the change by 8 s and still gets no row.

**Open.** A revocation must succeed without that store, and then writes no row. A task cannot be deleted afterwards either, since another key's upload may have returned it.
`test_task_is_not_stored_in_a_buyer_store_after_the_revocation` is an expected failure.
