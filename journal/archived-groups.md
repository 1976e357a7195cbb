# Groups in the archive, and the rate of backups

## The problem

The archive kept buyers' rows for ever and unencrypted, as values in its immutable history. Backups and restores sent one request at a time.
A bucket that ignored `If-None-Match` was accepted, and an idle archiver read 3.7 MB a second from it.

## The design

Groups are copied beside the commits, in the layout of an object server, and have no history. A commit first copies its sold groups and erases the keys of its
erased ones, so the existing wait for the archive covers sales and deletions alike. Unsold groups follow in the background. These options were rejected on paper:

| Option | Why not |
| --- | --- |
| Commit at once, and publish the sold groups that are missing | Each settlement and each delivery needs its own wait, and a restored state could hold a payment without its rows. It would spare other payments the wait for one large task |
| Erase a copy when its record is absent | A mistaken deletion of rows, or an accepted loss, would destroy the archive's only copies |
| Start the nodes before the sold objects are back | An undelivered purchase would fail and be refunded |

## Rates

`benchmarks.archive.transfers` moved 537 MB in objects of 2 MiB, alternating with release 0.5.0, on four cores of a machine at a load of 30 to 110. The bucket was SeaweedFS behind
a proxy of 100 MB/s with a round trip of 50 ms. Seconds include the command's start.

| | `backup` | `verify-backup` | `restore` |
| --- | --- | --- | --- |
| Bucket, 0.5.0 | 68.0, 66.5, 66.6 | 45.4, 46.8, 44.2 | 46.4, 47.1, 47.9 |
| Bucket, 32 requests at a time | 26.3, 25.6, 27.2 | 11.5, 10.9, 12.0 | 11.0, 10.5, 13.1 |
| Directory, 0.5.0 | 6.6, 6.4, 6.5 | 3.7, 4.6, 4.4 | 7.5, 7.1, 8.7 |
| Directory, now | 5.2, 4.1, 8.3 | 4.2, 3.0, 5.4 | 4.8, 3.9, 6.0 |

Bare requests of the same bytes took 5.5 s to read, and 16.1 s to write to the fresh server. After those writes, one backup took 13.4 s, so the table's backups probably include the server's warm-up.
The first backup above still read back what it had written. Dropping that made no visible difference. A directory's figures are within the noise.

An idle archiver read 3,671,280 bytes a second in 0.5.0, and now 1,997, each over one minute with those 537 MB and few records. Most of that gain is that a bucket's groups are only listed.
The records are read at 16 KiB a second, so damage to them is now found far later in a bucket.

## What the checks found

`testing.group_recovery_model` interleaves the real code, with crashes and restores. After the first two fixes, 180 further seeds of 20 rounds had no violation.

- **The archive kept a key whose record had been collected** before its next commit. A deleted record now makes the archiver ask the object store for the tombstone.
- **A task could be sold without its rows** after a restore that had its record but not its objects. The key is now restored last, and a payment checks it.
- **By reading:** a group that was sold between the restore's two passes was never restored. And an earlier state listed a deleted task again, which `verify` would have called lost a week later.

`benchmarks.upgrade.erasure` ran once. A market of 0.5.0 had nine tasks in its replicas, a buyer store and nodes' disks, and its migration was killed twice. All nine were quoted afterwards, and all three models remained delivered.
The planted rows were in eight directories before the upgrade, and in eight after it, including the replicas' databases and the nodes' caches. After the rebuild and the deletions, no file had one, and no key remained.
It searched files, and not the disks' free blocks.
