# The stores against their libraries' documentation

A model that had not written `store/` or `ledger/` read both against MongoDB 7.0, PyMongo 4.21 and
SQLite 3.40. Each row was a fault.

| Assumption | Fact | Change |
| --- | --- | --- |
| SQLite's own locks protect a database that several processes write | Up to 3.51.2, a checkpoint that overlaps another connection's commit can lose transactions (the WAL-reset bug). Python uses the system's SQLite | A file lock covers each commit and its checkpoint. We did not reproduce the race |
| Any query can be linearizable | Only a query of one document | See [store-reads.md](store-reads.md) |
| Replacing `pymongo.lock.wait_for` is harmless | It is private, and the patch would silently stop applying after a rename | Each driver call runs in a task that is never cancelled, and ends by the driver's own deadline. That also replaces the code that raised lost cancellations |
| A version in the database's name identifies the format | Another release would look for another database, not refuse this one | One name, and a stored version that each client checks |
| A `format_version` field refuses other versions | It was a plain integer that almost no reader compared | `decode_record` reads it first |
| `limit=0` returns no rows | To MongoDB it means no limit | Both engines return none |
| Exit code 62 of `mongod` means damaged files | It means that another version wrote them. The supervisor would have set them aside | It is reported, and the files stay |
| `mongod` can accept every node's connections | It is bound by the soft descriptor limit, often 1,024 | The launcher raises the limit |
| Every driver error means that there is no majority | An expired certificate and an outdated snapshot do too | The message names these causes |
| `sqlite3` raises `OperationalError` | A damaged file raises its base class | Both become `StoreError` |

One more came from a fault run on separate machines, where ledger writes stalled for 80 s with three
healthy replicas. We had assumed that `transactionLifetimeLimitSeconds` bounds a dead node's lock. But
`mongod` schedules that check by the wall clock, which the run had set 70 minutes ahead and back. With
libfaketime, an abandoned transaction blocked the ledger for the whole 25 s of the test in 2 of 2 runs.
The supervisor now restarts its server after such a step, and the same test commits after 3.8 and 3.9 s.

Found in the same reading:

- A backup of an emptied or inconsistent store replaced the previous backup at that path.
- Queries answered from a partly restored ledger, and quotes from the catalogue of a store that had
  gone back.
- `lattice exchange init` without `--store` pointed a node of a replicated market at a new, empty
  SQLite file.
- `verify` did not compare the catalogue rows or the suspension flags with the journal.

## What went wrong during the fixes

- The first paged snapshot kept one cursor under the driver's deadline. The server counts a cursor's
  `maxTimeMS` over all its batches, so a large backup would have failed. Each page is now a query at
  one fixed cluster time.
- A new replica set answers without `operationTime` for a moment. Nodes logged a `TypeError` at start-up
  until such a reply was retried.

## MongoDB's version

MongoDB's lifecycle page gives 31 August 2027 as the end of life of 7.0. conda-forge offers 7.0.34,
8.0.23 and 8.3.7. Public reports say that MongoDB's 8.x builds of that time refuse to start on Linux
6.19 and later (SERVER-121912), and that the check was later narrowed to kernels before 7.0.14
(SERVER-125742). We did not run them. 7.0 has no such check, so it stays. MongoDB itself has released at
least 7.0.41, which `mongod_path` accepts.

Before that date, move to an 8.0 build with the narrowed check. Then repeat the failover
measurements: `heartbeatIntervalMillis`, `oplogNetworkTimeoutBufferSeconds` and
`oplogFetcherSteadyStateMaxFetcherRestarts` are not supported tuning settings.

## Two replicas that fail together

All three must then return, or an empty replacement for the third. We looked for a way around the
argument in [replica-rejoin.md](replica-rejoin.md). The survivor could note that a peer's port closed
just after a heartbeat in its own term, and conclude that no other majority formed. But that peer can
vote and acknowledge a write between the heartbeat and its death, so the rule would rest on timing.
The limit stays.
