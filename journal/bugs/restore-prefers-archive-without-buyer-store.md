# `restore` preferred an archive that lacked a buyer store

**Found by** an independent model tester of the recovery tools.

**How it showed.** An archiver that predated a buyer store had a longer journal than a complete backup. `restore BACKUP` loaded the archive, left that
store empty and exited with 0. `verify-backup` passed the archive too.

**Cause.** The choice compared only the journals, and took all stores from the winner. Neither command knew the buyers' stores, so neither looked for
sold tasks and quotes.

**Fix.** `restore` chooses for each store. A commit keeps the old state of a store that failed, so the commit's time cannot decide; the markers in the
two copies do. The verification of a saved market reads the assignments from its own directory log, and reports a missing store, task or quote.

**Test.** `test_restore_takes_each_store_from_its_newest_copy` and `test_archive_without_a_buyers_documents_is_reported`.

**Cost.** One more read of the directory log in each verification, not timed. No format changes.
