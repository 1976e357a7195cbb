# The advised repetition of `erase --batch` failed

**Found by** an independent model tester of the clients.

**How it showed.** Without a connection, the erasure of an uncommitted batch ended with `outcome_unknown`. Its repetition gave `not_found` and told the exchange nothing, so a restore of the machine returned the records unnoticed.

**Cause.** The first run deletes an uncommitted batch, so the second took its ID for a mistyped one.

**Fix.** The node's settings keep the IDs of those batches, and a repetition succeeds like that of any other name. No ID is ever reused.

**Test.** `test_erasure_of_an_uncommitted_batch_can_be_repeated`.

**Cost.** The stored settings have the optional field `erased_batch_ids`. A batch that an earlier release deleted still gives `not_found`.
