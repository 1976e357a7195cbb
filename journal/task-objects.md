# Tasks and models as encrypted objects

## Problem

Release 0.5.0 sent every upload through the ledger's replicas, or with a [budget](chunk-storage.md) to two nodes' disks. Each byte was written over eleven times, a replica that missed 1 GB needed a full copy,
and the archive kept buyers' rows for ever, unencrypted. Nothing could delete a task, and a restart trained every task again.

The [object servers](object-servers.md) hold the bytes now. This entry is about what refers to them, and how a deletion reaches every copy. The [manual](../docs/operating/task-storage.md) describes the result.

## The unit of encryption

The HTTP API uploads a chunk under its hash alone, before any task names it, and tasks share chunks. A deletion must void exactly the chunks that no other task has.

| Option | Records and keys for 80 MB | Why not |
| --- | --- | --- |
| A group for each chunk | 40 | 480,000 records and keys an hour at 12,000 tasks, and a sale would write up to 2,000 records |
| A group for each matrix, found by the hash of its chunk list | 3 | A chunk's upload does not name its matrix, and appended rows would no longer share their prefix |
| A group for each upload, with references to single objects | 2 | Records would shrink, and archives and restores would have to follow that |
| **A group for each upload, and a key for each chunk that needs the chunk's hash** | 2 | Chosen |

Only a task's request has the hashes, and the request is in a group of its own. Destroying that one key therefore voids the chunks that were only this task's, wherever their ciphertext is.
With the storage key, one can only confirm a guess of a whole chunk. The cost is space: such chunks stay until their group's last task goes. A later version of a dataset needs only a request that names chunks of earlier groups, so content-defined chunks need no migration.

The first design had a key for each buyer between the storage key and the groups' keys. No operation deletes a buyer, and two nodes would race to create that key, so it was left out.

A request's group has an ID that starts with a keyed hash of the task's ID. A deletion scans that prefix, and so also erases expired versions and interrupted creations, which no task refers to.

## The storage key

`replace-root-key` replaces the derivation key, so objects cannot depend on it. A new file on every node would have added a step before the upgrade. The storage key is instead derived once from the derivation key,
by each node without the file and by the administrator's directory before any replacement. The store has its fingerprint, so a node that derives another key writes nothing. It cannot be rotated yet.

## Collection

The collector ends a group only when the documents that refer to it are gone, and not at a stored time. It thus inherits the purge's protection against a step of the clock, and a restore's postponement of purges.

The first design only reported groups without a record. After a restore to an earlier time, their rows would have stayed for ever, and their buyer could not have deleted them. They now get a record that expires in 30 days, unless the store has never had a group.

## Measurements

`python -m benchmarks.load.upload_storage DIRECTORY` created six or ten tasks of 82 MB on two nodes, three replicas and an archive. All shared four cores and one disk, on a machine of 32 cores at a load of 30 to 110.
The ranges are of three runs of each release, in alternation. The idle cluster's use is subtracted, which leaves an error of about 3 s/GB in the replicas' CPU time.

| | 0.5.0 | Objects |
| --- | --- | --- |
| Bytes written for each uploaded byte | 11.5 to 11.6 | 3.5 |
| Of those: replicas; object servers; archive; nodes' caches | 9.2; 0; 1.0; 1.4 | 0.1; 2.0; 1.0; 0.4 |
| CPU s/GB: replicas; object servers | 18 to 23; 0 | -2 to 2; 12 to 14 |
| CPU s/GB: nodes without workers; archiver | 7 to 10; 1 to 4 | 11 to 12; 4 to 5 |
| Their sum | 26 to 36 | 27 to 32 |
| A deposit's median, idle and during the uploads | 0.11 to 0.12 s; 0.14 s | 0.09 to 0.10 s; 0.10 s |
| Its 99th percentile during the uploads, from 0.13 to 0.27 s when idle | 0.30 to 0.66 s | 0.65 to 0.97 s |

**The gain is in bytes, not in CPU time.** The replicas' work has moved to the object servers, and a node now also encrypts, hashes again and sends two copies. A node's files of chunks are deleted before the kernel writes them.

**Deposits' tail first got worse**, because the archiver copied all 40 objects of a new task at once. With three at a time, the 99th percentile was 0.46 and 0.51 s, against 0.89 and 0.78 s in alternating runs, and the 97th 0.34 and 0.32 s against 0.60 and 0.63 s.
That is still about three times the idle figure, and the aim was 1.2. With only chunks at 49 MB/s, which the archiver does not copy, one run had 0.45 s against 0.24 s when idle, and 0.5.0 had 0.25 s against 0.22 s.
The servers' `fsync` calls on the shared disk are the likely cause; a run with separate disks and cores has not been made.

A task of eleven chunks takes 18 calls of the store and five worker jobs. Chunks add no call, except one publication for each quarter second of their upload. Validation and standardization are now one job.

## What failed, and what remains

- **Storing every prepared task** wrote 4.25 bytes for each uploaded byte, of which 0.78 were the two copies of the prepared task (one run of six tasks). The owner's disk and the standby already have it.
  It is now stored only once a node has had to prepare it again, from the stored networks.
- **uvloop in the object servers** gained nothing: 7.2 and 7.5 CPU s/GB for both copies, against 6.7 and 7.5 (`benchmarks.objects.transfers`, alternating).
- A sale first checked only the records. A restore loads those before the unsold objects, so a task without rows could have been sold. The sale now reads each group's key, which a restore writes last.
- The second pass of a restore skipped a group that an import had sold since the first pass. A test of imported payments found it.
- An upload in another `dtype` replaces a task's objects. The former ones were first erased at once, so a restore to an earlier time lost the task.
- Sellers' evidence stays in the store. It is written once for each listing and is never erased, and quotes would depend on the object store.
- Adding or removing a row still changes every later chunk, so those are uploaded and stored again.

## The migration

A market of 0.5.0 on three replicas had twelve tasks whose chunks were only on its two nodes, one of them sold. Its first node was killed twice during the conversion, after two and after seven tasks.
All twelve tasks then had their former baseline scores, the model had the same bytes, and `ledger verify` found nothing. `test_conversion_resumes_after_a_crash_at_each_write` repeats that at every write on SQLite.

The migrating node cannot read the other nodes' disks, and waiting for them would let one lost node block the upgrade. Their tasks are marked incomplete instead, and each node adds its chunks when it starts.
