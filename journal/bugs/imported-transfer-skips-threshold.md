# Imported transfers did not count against the approval threshold

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a threshold of 10,000.00, one key withdrew 9,000.00 before a restore, and 9,000.00 again after it.

**Cause.** The import repeated the transfer without the threshold in its journal entry, so the window lacked it.

**Fix.** The import adds a transfer to the window if the original was in it and is still that recent. The window never refuses an import. If the total then exceeds
the threshold, the entry states that total as its threshold, because every release's `verify` rejects a window above it.

**Test.** `test_recent_imported_transfer_counts_against_the_threshold`.

**Cost.** The transfer counts for 24 hours from its import, because `verify` derives the window from the entries' times. No format changes.
