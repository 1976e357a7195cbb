# A directory entry could overtake the revocation that forbids it

**Found by** an independent model tester, in a review of [the priorities of the directory's writes](approvals-starve-revocations.md). No release has it.

**How it showed.** Only in a test with two directories on one store: a change of settings was stored after the revocation of the key that requested it.

**Cause.** `LogWriter` built its entries, awaited the deletion of its priority marker, and then claimed the next entry number. If another request refreshed the directory meanwhile,
that number followed entries that the builders had not seen, so their checks of keys, versions and duplicates were outdated.

**Fix.** An attempt that deletes the marker writes nothing. The next one builds the entries again, and no await separates that from the choice of the number.

**Test.** `test_key_that_is_revoked_during_a_marker_deletion_changes_nothing`.

**Cost.** One more refresh when a node with a marker changes its priority; not timed.
