# A damaged task stopped a buyer store's restore, or was deleted by it

**Found by.** An independent model tester of the store's fixes.

**Symptom.** With one flipped bit in a task's data, `restore --buyer-store` failed for good and left the store unavailable, while `verify` exited with 0.
From a backup between upload and sale, it deleted the sold task although an intact copy existed.

**Cause.** It loaded the backup's damaged row under a new checksum, and the blob's hash error escaped. A task without its own copy of the data counted as lost.

**Fix.** The restore skips damaged rows, and deletes unreadable task blobs before and after loading, which covers rows of 0.2.0 without a checksum.
A task then takes the copy of any other of its versions. `verify` reports an unfinished restore, and checks the hash of each referenced blob.

**Test.** `test_restore_of_a_buyer_store_repairs_a_sold_tasks_request`.

**Cost.** `verify` and `backup` read each permanent blob a second time.

## A row of 0.2.0 that no longer decoded

**Found by** an independent model tester of the operator's tools.

**Symptom.** With one flipped bit in a task's field name, or in its blob's `format_version`, the restore of an intact backup failed each time. Its marker stayed,
so the store served nobody, and `ledger backup` exited with 1.

**Cause.** Such a row has no checksum to fail, and the repair decoded it.

**Fix.** A task, quote or manifest without a checksum counts as damaged if it does not decode, in the store and in the backup. No later release writes such a row, so
an unknown version is damage too.

**Test.** `test_restore_of_a_buyer_store_treats_an_undecodable_old_row_as_lost`.

**Cost.** The restore decodes those rows once more.
