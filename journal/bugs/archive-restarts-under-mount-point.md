# A new archive started under the mount point of the absent one

**Found by** an independent model tester of the recovery tools.

**How it showed.** The archive's disk was unmounted. The archiver copied the store into the bare mount point, and nodes confirmed deposits on that,
even with `archive_wait_seconds = inf`. After the remount, a restore lacked them. An emptied bucket did the same.

**Cause.** An empty location was taken for a new archive. Reading found a second way: a commit that was written between the unmount and the next
heartbeat created its own directories, and from then on the check for the last commit passed.

**Fix.** The ledger's store records the ID and the location of the nodes' archive, in the transaction of the first progress. Any writer refuses that
location if it holds no archive or another one, unless it gets `--accept-data-loss`. For a store of release 0.4.0, its progress and markers serve as
the record. Each commit counts only if its predecessor still exists afterwards, and a location with only such a commit counts as empty.
Only the nodes' archive is recorded, so that deleting a backup and taking it again still works.

Stores also got an identity (`ledger/recovery/identity.py`), so that `--accept-data-loss` no longer copies another market, or two swapped buyer stores,
over an archive. The market's ID is the hash of the first journal entry. A random ID was rejected: each restore of an older backup would have drawn another.

**Test.** `tests/ledger/test_archive_identity.py`.

**Cost.** One more `stat` or HEAD request for each commit, and one read for each heartbeat (not timed). Replacing a lost archive needs one command.
The new row and the marker's new field are ignored by release 0.4.0.
