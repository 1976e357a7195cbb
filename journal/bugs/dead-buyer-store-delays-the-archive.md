# One dead buyer store kept every buyer's writes from the archive

**Found by** an independent model reviewer of the archive.

**How it showed.** While one buyer store was down, deposits were confirmed 8 to 17 s before the running archiver had them. `backup` ended before it had
saved the ledger.

**Cause.** Each pass waited for the dead store's timeout before its commit, and one progress stood for all stores, so none was published.
`backup` opened every store and flushed its insertions before it handled any error.

**Fix.** Calls to buyer stores run concurrently. One that fails or takes over 2 s continues in the background, and no pass waits for that store until
it is quick again. The progress is by store: a transfer needs the ledger's, and a payment also its buyer's. The old fields hold the minimum, so a node of
release 0.4.0 behaves as before. `backup` saves the other stores, and then names the dead one.

**Test.** `test_silent_buyer_store_delays_only_its_own_buyers`, `test_backup_saves_the_ledger_beside_a_dead_buyer_store` and `test_backup_saves_the_ledger_beside_an_absent_buyer_store`.

**Cost.** The start of an outage delays all confirmations once, by 2 s. A state that is committed while a buyer store is slow can have a payment without its
task. No node confirms that payment on the archive. The progress has new fields.
