# An unreadable `lost+found` stopped all repairs

**Found by** an independent model tester of request histories.

**How it showed.** With `chunks/` at the root of a volume, no chunk of a later buyer was repaired, and the metric was 0.
Two emptied disks in turn lost a task.

**Cause.** One error of `os.listdir` ended the iterator of the repair, the scrub and the copy to the store.

**Fix.** Names that are no buyer's ID or hash are skipped. A buyer's directory that cannot be listed counts as degraded,
and the pass continues.

**Test.** `test_chunks_are_listed_beside_an_unreadable_lost_and_found`,
`test_unreadable_buyer_directory_is_degraded_and_hides_no_other`.

**Cost.** None known. Not timed.
