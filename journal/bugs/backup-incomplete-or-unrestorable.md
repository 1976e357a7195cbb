# A verified backup lacked quotes, or could not be restored

**Found by** an independent model tester of the operator's tools.

**How it showed.** Quotes that were confirmed during a primary's pause were `not_found` after `backup` and `restore`. If a buyer store
was the ledger's own store, each backup verified, and each restore failed.

**Cause.** A snapshot reads the replicated collection, and those quotes were only in the replicas' spools. A shared store was saved
twice, and the restore wrote the second copy's ledger rows as plain documents, which the store refuses.

**Fix.** `backup` flushes each store's spools before its snapshot. From a buyer store's copy that has a ledger head, `restore` loads
only tasks and quotes, so existing backups restore too.

**Test.** `test_backup_has_a_quote_that_is_only_in_the_spools` and `test_backup_restores_if_a_buyer_store_is_the_ledgers`.

**Cost.** A restore reads the file once more, which was not timed. The format is unchanged.
