# A restore did not name an imported payment's lost task or model

**Found by** an independent model tester of the recovery tools.

**How it showed.** A task was uploaded and sold while the archiver was down. `restore` imported the payment, and printed no word of the lost task. With only a receipt, it did not say that the model was lost either.

**Cause.** The import recorded the loss in the store, so that `verify` accepts it, but its result had no field for it.

**Fix.** The result has `lost_data`, which `import-receipts` shows and `restore` prints as a warning. The exit code stays 0, because the store has all that its sources have, and a task is not among the writes that wait for the archive.

A reviewer then noticed that only the attempt that committed the payment reported it, so the repeat of an interrupted restore was silent. The result is now read from the stores, also for a payment that is `already_present`.

**Test.** `test_restore_names_what_an_imported_payment_has_lost` and `test_repeat_of_an_interrupted_restore_names_the_lost_data`.

**Cost.** One more field in the output of `import-receipts`.
