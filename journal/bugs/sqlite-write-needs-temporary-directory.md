# Large writes to SQLite needed a temporary directory

**Found by** an independent model tester, on a read-only root file system.

**How it showed.** Large writes ended in `outcome_unknown` with `disk I/O error`, and a seller's pilot stayed pending. A mount namespace with read-only `/tmp`, `/var/tmp`
and `/usr` repeats it with a document of 1 MiB.

**Cause.** The change log's triggers give each write a statement journal, which SQLite moves to a temporary file above 64 KiB.

**Fix.** The writing connection sets `temp_store = MEMORY`. The same namespace then takes the writes.

**Test.** `test_large_write_creates_no_temporary_file`.

**Cost.** Memory for the pages that one statement changes, and for sorting the keys when an upgrade builds their second index. Not measured.
A verification of the ledger still sorts in temporary files, because its input can exceed the memory.
