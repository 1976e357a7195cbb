# `force-recovery` overwrote a buyer store with the ledger's

**Found by** an independent model tester of the recovery tools.

**How it showed.** A replicated buyer store that only backups had copied lost two disks. `force-recovery --archive` deleted every row of the third,
wrote the ledger's store in their place, and exited with 0.

**Cause.** Only a running archiver's heartbeat named the store, and without one the command assumed the ledger's. The missing head row looked like an
empty journal.

**Fix.** The store's own rows decide: ledger rows make it the ledger's store, and otherwise the markers of any archive name it. The command refuses a
store that they do not name, a `--buyer-store` that contradicts them, and an archive of another market or without that store. The second of these had left a stale ledger
incomplete, and the third had reported a stale buyer store as complete.

A marker with an empty name is no proof of the ledger's store: a buyer store that was restored from a shared store has one too.

**Test.** `test_forced_recovery_identifies_a_buyer_store` and `test_forced_recovery_changes_no_store_that_it_cannot_match`.

**Cost.** A few reads, not timed. No format changes.
