# A damaged task stopped a buyer store's restore, or was deleted by it

**Found by.** An independent model tester of the store's fixes.

**Symptom.** With one flipped bit in a task's data, `restore --buyer-store` failed for good and left the store unavailable, while `verify` exited with 0.
From a backup between upload and sale, it deleted the sold task although an intact copy existed.

**Cause.** It loaded the backup's damaged row under a new checksum, and the blob's hash error escaped. A task without its own copy of the data counted as lost.

**Fix.** The restore skips damaged rows, and deletes unreadable task blobs before and after loading, which covers rows of 0.2.0 without a checksum.
A task then takes the copy of any other of its versions. `verify` reports an unfinished restore, and checks the hash of each referenced blob.

**Test.** `test_restore_of_a_buyer_store_repairs_a_sold_tasks_request`.

**Cost.** `verify` and `backup` read each permanent blob a second time.
