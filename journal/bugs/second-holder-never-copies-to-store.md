# A chunk whose first holder was lost never reached the store

**Found by** an independent model tester of request histories.

**How it showed.** With two failure domains, the chunk stayed on one disk beside an idle store, so a retirement could
not end.

**Cause.** Only the first holder copied. Also, below 65,536 bytes a second a whole chunk exceeded the share of
background writes, and blocked all later chunks.

**Fix.** Any holder copies a chunk that its latest pass left degraded, still within the budget. A full budget admits one
background write beyond that share.

**Test.** `test_second_holder_copies_to_the_store_after_the_first_is_lost`,
`test_full_budget_admits_one_background_write_beyond_its_share`.

**Cost.** Two holders that are cut from each other can both charge the budget for one chunk. Not timed.
