# A stolen node's certificate still opened the buyer stores

**Found by** an independent model tester of the operator's tools.

**How it showed.** After every documented step, `ledger backup` with the removed node's files copied rows that a buyer had uploaded afterwards.

**Cause.** The steps replaced only the authority of the ledger's store. Each buyer store has its own, and the archiver has a copy of the client files.

**Fix.** Step 1 covers each buyer store and the archiver.

**Test.** `test_steps_after_a_theft_cover_every_store` checks the page. The tester's script, which follows it on real replicas, passes.

**Cost.** None.
