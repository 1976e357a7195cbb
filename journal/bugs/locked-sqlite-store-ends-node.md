# A locked SQLite buyer store made a starting node exit

**Found by** an independent model tester, as a lead.

**How it showed.** Another process held a write transaction on one buyer store. A running node continued, but a restarted one exited after 10 s with
`database is locked`, and so served no buyer of any store.

**Cause.** Every opening of a store took the write lock, to create whatever the schema lacked.

**Fix.** The opening first runs the same statements under `query_only`, and takes the lock only if one of them has to write. The archiver and the operator's commands open a store in the same way.

**Test.** `test_existing_store_opens_and_reads_while_another_process_holds_its_lock`.

**Cost.** None measured. A store whose schema is new or outdated still needs the lock once.
