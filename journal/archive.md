# A continuous archive instead of snapshot backups

## The problem

Losing all three replicas lost every payment since the last backup, although their buyers held signed receipts, and `verify`
then exited with 0. Losing two lost 13 of 95 receipted payments. A backup read one MongoDB snapshot, so it failed once a pass
outlasted the 300 s window: by extrapolation at 7.5 million entries. `verify` also kept every payment in memory.

## The design

One mechanism serves the archive, backups and `verify`: scan a store without a snapshot, and overlay its change log from before
the scan until after it. The log is a change stream on MongoDB, and a table that triggers fill on SQLite. The result is a
log-structured merge tree of immutable objects. It knows no key but the prefixes that it omits, so new kinds of rows need no change.

The options below were rejected on paper, and not built.

| Option | Why not |
| --- | --- |
| Append a change stream to the snapshot file | The base still needs the long snapshot, and a restore replays the archive's whole age |
| Archive only the journal | Parties, evidence, pilots, tasks and models are not in it |
| `mongodump --oplog` and Litestream | Two formats, no move between engines, and no common state with buyer stores |
| One log for each store | A restored payment could lack its task. One commit reads the ledger first, and then the buyer stores |
| The archiver inside a node, under a lease | A first scan would compete with quotes for the interpreter, and a directory is on one machine |
| boto3 | obstore is one wheel, and has the conditional write that fences a second archiver |

Sorted runs pay twice: verification needs rows in key order, and so does the comparison that replaces a trimmed change log.
Verification groups each payment's records through SQLite's external sort.

## Waiting for the archive

`benchmarks.archive.wait_cost`, three replicas, one node and eight sellers, in alternating runs. The archiver ran in both arms.

| Archive | Clients | Median settlement without waiting, s | With waiting, s | Settled a second, without / with |
| --- | --- | --- | --- | --- |
| Directory | 1 | 0.43, 0.41, 0.40 | 0.46, 0.45, 0.47 | 1.4-2.2 / 1.9 |
| Directory | 8 | 0.64, 0.74, 0.62 | 0.68, 0.68, 0.71 | 8.7-11.5 / 9.6-10.4 |
| SeaweedFS on loopback | 1 | 0.44, 0.43 | 0.43, 0.42 | 1.6-1.9 / 1.5-2.0 |
| SeaweedFS on loopback | 8 | 0.60, 0.62 | 0.68, 0.66 | 8.0-11.5 / 9.8-10.7 |

The bucket's third pair did not finish in its time limit, and the p99 was not recorded. About 0.05 s on a payment that audits
already make take 0.4 s is cheap, so nodes wait by default. The wait follows the commit, outside the ledger's lock.

The real cost is availability: waiting without a limit makes one process able to stop all payments. So the default gives up after
5 s, but only if the store answers a linearizable read. Without that condition, the loss of all replicas would itself end the
wait and release a receipt for a lost payment. A receipt that was not archived is kept on the node's disk.

## What failed, and wrong guesses

- **A stalled archiver caused a retry storm.** The first version repeated that linearizable read for every transfer while the
  archiver was stalled. In a fault run on three cores those reads timed out, committed transfers became `outcome_unknown`, and
  the run never ended. Now one read decides, and only the next heartbeat resumes the waiting.
- **One merge at a time let runs pile up.** Writing 10 million entries as changes left 449 runs behind one large merge, and a
  verification had reached 1.1 GB when it was stopped. Newer runs now merge first, and beyond 64 runs the writer waits. Merged
  into two runs, that archive passed `verify-backup` in 1,259 s and 363 MB on one core. It was generated without a store.
- **The restore of 20 GB of tasks ended at one timeout of the replicas.** Its cause was not established; their files were in
  memory, beside another benchmark. Copies now repeat each batch through an outage. A restore of 2 GB then outlasted a pause of
  all three servers. A [later restore of 20 GB](bugs/restore-ends-at-timeout.md) ended.
- **A resume token seemed enough to detect a rolled-back store.** A restored store and a trimmed log lack the token too, and are
  healthy. Hence the marker row, which is archived like any other and so travels with a restore.
- **An idle archiver could lower that marker** after another process had continued the archive. It now looks for the next commit
  before each heartbeat.
- **A command's store client voted on replacing the primary**, as every client did. With one node, the archiver would have held
  half of the votes. Commands no longer report.

## Not done

- Verification is one Python process, at about 0.12 ms an entry, and its profile is flat. Only splitting the key space over
  processes would shorten it much.
- Nothing prunes an archive. Each commit names all that its state needs, so a mark and sweep would be simple, but it races with the
  deduplication of blobs.
