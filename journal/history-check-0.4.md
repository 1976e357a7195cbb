# An independent check of histories under faults, for 0.4.0

Credit, the market clock, the new omission reasons and the archive replaced older designs, and their authors also changed the fault
tests. So someone who wrote none of it checked recorded histories against the documents, and reviewed the changed tests.

## Method

Three replicas, an archiver, three nodes and 14 sellers with declared record IDs ran in one network namespace, on six cores of a saturated machine.
One node's `time.time` was an hour behind and another's an hour ahead. libfaketime 0.9.10 was unusable, because it breaks Python 3.11's `time.sleep`.

Six buyers, the operator and the clinics recorded every call. Meanwhile, overlapping faults killed, stopped, paused and partitioned replicas, nodes,
sellers and the archiver, and killed and paused workers. After healing, everything was read back. Under new load, the archiver was then killed, and
1 to 3 s later all replicas. Every replica's and node's disk was deleted, the archive was restored, and everything was read again.

The checker is outside this repository and imports nothing from it. It reports each of 29 deliberate corruptions of a history.

| Promise | Check |
| --- | --- |
| No payment is lost or repeated, and debits equal credits | Statements replay, match each answer and receipt, and are linearizable. A minority answers nothing |
| Commitments and audits | No quote, hold or settlement follows a replacement. Each payout follows an audit that began after its hold |
| Credit | Each price and split follows [the formula](../docs/payments.md#credit). Each stated credit and `quote_outdated` fits a journal position within its call |
| Minimum prices and consent | No line is below its minimum. Nothing settles against a confirmed `approve` |
| Omissions, refusals and voids | Each reason has a recorded cause |
| One clock | Quotes, payments, jobs and transfers are dated within 1 s of their calls |
| Transfer keys | Of three concurrent spellings, one moves funds |
| Record IDs | `erase` removes exactly the named IDs, and `add` then refuses them |
| Delivery | The model has its stated gain, and its provenance names it and its audits |
| Archive | The restore has every receipt, confirmed transfer, credit and model |

## Counts

| Commit | `54425996` | `90fa2b11` | With the fix below |
| --- | ---: | ---: | ---: |
| Faults | 18 | 31 | 24 |
| Calls before the loss of the disks | 7,290 | 12,458 | 6,709 |
| Quotes | 1,334 | 2,569 | 1,269 |
| Payments, and free ones among them | 153, 33 | 253, 83 | 160, 53 |
| `quote_outdated` | 433 | 891 | 225 |
| Receipts and transfers, all restored | 175, 230 | 289, 298 | 187, 242 |
| Wrong answers | 0 | 21, from one episode | 0 |

No run had a refund, an outcome audit or a training job, so those were not checked. Neither was an archive in a bucket.

## Findings

**An outage of the store ended the wait for a healthy archiver (fixed).** The outage counted against `archive_wait_seconds`. When the store
returned, a node declared the archiver stalled, and stopped waiting for it until its next heartbeat. The runs above hid this, because their
outages overlapped faults of the archiver. With deposits and faults of the store alone, it happened in 5 of 7 outages of 6 s. Now a late poll needs the
primary, and a poll counts for at most 0.25 s. It then happened in 0 of 7. Two attempts to destroy the disks inside the old window lost nothing.
Restarting the timeout after a slow poll was rejected: with a slow store and a dead archiver, payments would wait forever.

**A healthy seller can be `audit_overdue` (open).** Three sellers were omitted so for 3 s after they changed gateways. Each had a seed that was
stored 20 s earlier, just after a former gateway returned from a partition. The probable cause is that this gateway stored the seed for a connection that
had closed, and the current gateway looks for seeds only at a greeting. The sellers passed those audits at once. No test reproduces it.

One node also logged a traceback when its shutdown cancelled a task's creation. No client saw an `internal_error`.

## The changed fault tests

| Change since `7890896` | As strict? |
| --- | --- |
| `credits.py` replaces `repeats.py` and `repricing.py` | Stricter: exact prices and journal positions replace bounds |
| A rising tariff, and new quotes after `quote_outdated` | **No.** In one run each, payments with several paid lines fell from 53 of 215 to 9 of 161. A buyer of one fixed mix restores 50 of 186. Refunds fell from 6 to 0, and that remains |
| `_pay_around_reissue` | **No.** In 7 of 14 cases its last quote was also outdated, which would hide a missing commitment check. The checker now reports `quote_outdated` for a replaced commitment |
| `policy_unconfirmed` in the checker | **No.** Any fault excused the omission, and nothing constrained the void. Both now need an earlier restriction, and the omission a fault of that seller |
| `presence_unconfirmed` in the checker | Unconstrained, as `unresponsive` was, because load alone can cause it. It also replaces some `offline`, which needs a fault |
| No `ignore_purchases` in the consent workload, `test_process_faults.py` and `test_killing_every_process_loses_no_payment` | **No.** Credit covered their repeated purchases. They move funds again |
| `test_process_faults.py` accepts `presence_unconfirmed` | Yes: it still requires a definite reason after the retries |
| Second-node tests expect `policy_unconfirmed` | Yes: the sale is still refused, with one exact reason |
| Two expected failures in `test_seller_connections.py` now pass | Their goal is weaker. They required that the seller stay offered, and now allow an omission as unconfirmed |
| A wrong clock at a SQLite node's start may void a hold | Weaker, and [documented](../docs/guarantees.md#what-is-not-promised). The void returns the escrow |
| No tolerance for clock skew; `timestamps.py`; wrong clocks in the replica test | Stricter |
| Snapshot and backup tests become change-log and archive tests | Yes. The test that a restore adds no checksum for release 0.2.0 has no successor |
| `test_payments.py`, the restore drill, and the ledger's stateful, service and key tests | Yes, or stricter |
