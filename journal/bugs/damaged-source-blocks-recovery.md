# A damaged disk with the longest log kept the store down

**Found by** an independent model tester of the store.

**How it showed.** After a restart of all three, one flipped bit on the former primary kept the store down for over 180 s.

**Cause.** The inspection did not read the damaged page, so that disk ranked first. Its server aborted after each election,
and the source of a plan was never quarantined.

**Fix.** A report says whether the server has [crashed with a read error](crash-cause-misjudged.md). If that is the only bad disk, the longest of the
other logs has every acknowledged write, and becomes the source. The fence raises the term above the damaged replica's
elections. If another disk is empty or damaged too, the longest log stays the source, and nothing of it is discarded.

The first version took any two crashes for damage. An independent model tester crashed an intact replica twice and restored an
old disk on the other, which became the source, and a deposit was lost. Only a read error now demotes the longest log
(`test_longest_log_stays_the_source_after_crashes_without_a_read_error`).

**Tests.** `test_damaged_disk_with_the_longest_log_is_rebuilt` and
`test_damaged_disk_is_the_source_only_if_another_disk_is_bad_too`.

**Cost.** Such a recovery takes two rounds. A source that keeps crashing without a read error still needs an operator to empty its disk.
