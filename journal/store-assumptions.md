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

PyMongo's deadline does not cover a TLS handshake, and its third failed handshake ends an operation
whatever time is left. `store/mongodb_handshake.py` wraps a private function for the first. Unlike the
earlier patch it fails at import after a rename, and a test holds it. `maxAdaptiveRetries` fixes the second.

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

## Two replicas that fail together

All three must then return, or an empty replacement for the third. We looked for a way around the
argument in [replica-rejoin.md](replica-rejoin.md). The survivor could note that a peer's port closed
just after a heartbeat in its own term, and conclude that no other majority formed. But that peer can
vote and acknowledge a write between the heartbeat and its death, so the rule would rest on timing.
The limit stays.

A later review asked again whether two intact disks should serve. They would be safe, but only the
operator knows that they are intact. An empty replacement is how the operator says so: it takes the
place of the one bad disk that the model allows. A command that only drops the third replica was
rejected, because it would be a second path through the round for the same result. The way out had
no test, and the supervisors' message did not name it. Both are fixed.
