# An independent review of the archive

A reviewer who had not written [the archive](archive.md) compared its code with each claim of [the manual](../docs/operating/backups.md).
The storage format held. All faults were at its edges: what counts as a confirmation, and what counts as a loss.

## Faults

| Fault | Fix |
| --- | --- |
| Deleting a store's rows leaves no gap in its change log. The archiver followed, and the archive's last state became empty | A deleted marker or a shorter journal triggers the comparison that a gap does |
| The archiver copied a buyer store during `restore --buyer-store`, whose first pass deletes. A repeated restore would lack those rows | So does the restore's marker |
| `verify` accepted an archive without its last commits | It compares the store's marker with the last commit |
| `restore BACKUP` took an unmounted archive for an empty one, and loaded the old backup with exit code 0 | It needs `--ignore-archive` |
| A restore that failed after its load could not be repeated, so its receipts were never imported | A row marks it as unfinished until its last step |
| An archiver with another `--output` released receipts that the nodes' archive lacked, and hid its lag | Only the configured location publishes progress |
| The list of payments issued receipts without keeping copies. A delivery, model or provenance neither waited nor kept one | All use one confirmation |
| Repeating a lost payment's request skipped the node's copy of its receipt | It answers `unavailable`, as a read does |
| A void's receipt did not count as lost if the restored payment was held, so that payment could still settle | It is imported |
| A void could not be imported once its buyer had spent the funds, so its node's `verify` failed for ever | Its entries move no funds, and the hold's details state the price |
| A node kept the copy of a void after that payment had settled | A settlement replaces it |

## What held

- Each file of a small archive was deleted, emptied, truncated and changed in one bit. Of those 112 cases, 55 raised an error,
  20 were reported as problems, and 37 touched only earlier states. None gave other rows.
- A restore into SQLite failed before and after each of its 11 writes, and was repeated. All 22 stores equalled the original.
- Two archivers followed 180 deposits from three writers. All 24 commits on SQLite and 51 on MongoDB were consistent ledgers.
- A wrong guess: a change stream that waits for only 1 ms might end early behind many filtered events. After 8,000 of them, it
  returned the next write in each of three runs.

## Limits that remain

- Once every store is lost, nothing shows that an archive's last commits are gone too. Lock a bucket against deletion.
- The archiver does not read old objects again, so payments are confirmed although one is damaged. Only `verify-backup` and
  `backup` find it.
- An archiver that is given a `store.toml` cannot know the nodes' archive, and publishes its progress.
