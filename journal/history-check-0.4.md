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
| Credit | Each price and split follows [the formula](../docs/concepts/credit.md). Each stated credit and `quote_outdated` fits a journal position within its call |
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
| A wrong clock at a SQLite node's start may void a hold | Weaker, and [documented](../docs/concepts/guarantees.md#what-is-not-promised). The void returns the escrow |
| No tolerance for clock skew; `timestamps.py`; wrong clocks in the replica test | Stricter |
| Snapshot and backup tests become change-log and archive tests | Yes. The test that a restore adds no checksum for release 0.2.0 has no successor |
| `test_payments.py`, the restore drill, and the ledger's stateful, service and key tests | Yes, or stricter |

## A second check: simulations, mixtures, chunks and targets

Another reviewer, who wrote none of the features since `54851a04`, repeated the check for them. Three replicas, an archiver, two nodes, 7 sellers
and 4 buyers ran on four cores of a saturated machine. Overlapping faults killed, stopped and paused replicas, nodes, sellers, workers and the
archiver for 180 s. A seller was also killed when its database showed a mixture that was charged and not yet sent. Seed 303 had two sellers of
100,000 rows, which can afford training jobs. Seed 404 had 44 small sellers and 3 buyers for 70 s, so that rankings were approximate.
Seed 505 ran for 110 s, with the new score model and the fix below.

The checker again imports nothing from this repository. It reports each of 39 deliberate corruptions of the first history, of which 29 are new.

| Promise | Check |
| --- | --- |
| Simulated quotes | An accepted job ends with one result, and a cancellation is final. List price, lines and delivered figures equal those of a fast quote of the same evidence, and so do the amounts at equal credit. Commitments and credits were current during the job |
| Credit | A stated credit is the buyer's payments less refunds at some time in the call. The price is within the formula's bounds; the exact split was not checked again |
| Mixtures and stored counts | Each distinct one in `lattice seller sent` has one charge, and each charged mixture is sent. Spending never decreases or passes the ceiling |
| Chunks | A confirmed task reads back with its row count, and has one baseline on both nodes. A sold one is delivered |
| Rankings | Each seller appears once, in order of gain, with a current commitment or a true reason. The leaders are exact, and only exact entries have prices |
| Targets | The quote signs and meets them. The downloaded model has the score and, within a point of rounding, the class gains, or is refunded in full |
| ONNX | In ONNX Runtime, every delivery predicts as its `.npz` file on all but at most one validation row, and names that file's digest |
| Archive repair (seeds 101 and 202) | A quarter of the objects are deleted or changed. After the repair, every replica's and node's disk is deleted. The restore has the same payments, statements, credits, tasks, jobs and models |
| Receipts (the same seeds) | Three buyers each lose a payment, and buy the same sellers again. After two imports, each has paid once |

| Seed | 101 | 202 | 303 | 404 | 505 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Commit | `8e0525f7` | `8e0525f7` | `7879f0a0` | `7879f0a0` | `80dcd94a` |
| Faults | 27 | 27 | 28 | 11 | 19 |
| Calls | 3,982 | 3,555 | 4,283 | 1,082 | 2,449 |
| Quotes, and simulated ones among them | 876, 63 | 1,010, 80 | 931, 57 | 192, 27 | 460, 31 |
| Simulations during which a node failed | 2 | 2 | 12 | 0 | 2 |
| Cancelled jobs | 19 | 10 | 18 | 6 | 4 |
| Tasks of 9,000 to 20,000 rows, in one to three training chunks | 20 | 19 | 20 | 5 | 13 |
| Deliveries | 127 | 81 | 115 | 33 | 50 |
| Those of simulated quotes, and of targets | 5, 20 | 9, 13 | 5, 19 | 3, 7 | 1, 6 |
| Refunds of a target quote | 1 | 0 | 0 | 0 | 0 |
| Outcome audits | 0 | 5 | 6 | 0 | 1 |
| Deliveries that ran a training job | 0 | 0 | 3 | 1 | 0 |
| Sellers killed during a mixture | 0 | 3 | 4 | 0 | 3 |
| Approximate rankings | 0 | 0 | 0 | 60 | 0 |
| Losses and wrong answers | 0 | 0 | 0 | 0 | 0 |

No history was run twice. The checker raised four alarms:

- **The archiver could repair damage without logging it (fixed).** With seed 101, `verify-backup` passed 3 s after 50 objects were damaged. The objects'
  times showed that the archiver had just reopened the archive and repaired it. It logged `archive_damaged` only for what its periodic scrub found, so
  a failing disk could stay unnoticed. It now also logs what it finds at its start or in a scan. `backup` still repairs silently. With seed 202 the archiver was
  stopped: `verify-backup` failed, and passed after `backup`.
- With seed 101, `add` refused all four appends. It was right: generated files repeat rows under new record IDs. Later runs pass `--distinct-ids`.
- With seed 202, a `commitment_replaced` void overlapped no command. The clinic had erased records while its node was down, which is a documented cause.
  The checker now reads `is_erasure_pending`.
- With seed 505, the nodes logged five tracebacks when their shutdown cancelled requests, as in the first check (open). No client saw an `internal_error`.

Not checked: partitions (the machine had no nftables), wrong clocks, partial refunds, failed builds, failed outcome audits, simulated trees and
deeper MLPs, price curves, tasks of over 20,000 rows, and the error of approximate gains. Repair and import ran without load.

## A third check: chunks on nodes, placement, the index, keys and events

A reviewer who wrote none of the features since `6c2271ff` repeated the check for them. Three replicas, an archiver, three nodes, 8 sellers and 3 buyers
ran in one network namespace, on three cores of a saturated machine, for 150 to 220 s a history. One node's `time.time` was an hour behind, another's
40 days ahead, and a seller's two hours behind. `store_upload_bytes_per_second=1024` sent every large chunk to the nodes. `profile_cache_bytes` held
about four of the eight profiles, and none with seed 701. One seller was an exact copy of another, and both changed their tables under load.

Overlapping faults killed, paused and partitioned (nftables) replicas, nodes and sellers, and killed and paused workers and the archiver. One node and one replica
restarted with empty and old disks. Seed 704 only paused the primary and paused or killed nodes, under 6 deposits a second through each node. Seed 705 had only
faults of nodes and sellers. After each history, a second node lost its disk and the others their caches, and every task was valued. Then all nodes lost their disks.

The checker imports nothing from this repository. It reports each of 21 deliberate corruptions of seed 703's history.

| Promise | Check |
| --- | --- |
| [Chunks](../docs/operating/task-storage.md) | Every confirmed task has the same baseline after the loss of a second disk, and every sold one after the loss of all |
| [Placement](../docs/measurements/scaling.md#placement) | A quote is its caller's, equal requests get equal estimates from all nodes, and another buyer's task is `not_found`. No SDK quote fails while one server is down |
| [Index](../docs/measurements/market-index.md) | Quoted commitments were current during the call. An available copy is always a `duplicate`, and its original never |
| [Signing keys](../docs/operating/keys.md) | No quote is signed by a key after its rotation or revocation returned. Each receipt and provenance verifies with the final ring, and is the same on every node |
| [Named keys](../docs/guides/access.md) | With concurrent payments by a key and its child through three nodes, no journal position exceeds the limit. Each refusal is true. A revoked key fails on every node |
| Approvals | Concurrent approvals and rejections have one result, never by the requester. Unapproved withdrawals stay within the threshold |
| [Events](../docs/guides/events.md) | Small pages from random nodes, and the SDK's follower, give a prefix of the final events. Those match the statements in order. A last page has every confirmed payment |
| Earlier promises | As in the first two checks, without the archive's restore and the privacy charges |

| Seed | 701 | 702 | 703 | 704 | 705 | 706 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Commit | `dc9f92c6` | `dc9f92c6` | `c9826243` | `15192bc4` | `332a966b` | `332a966b` |
| Faults | 23 | 33 | 28 | 48 | 17 | 29 |
| Partitions; empty or old disks | 6; 4 | 3; 4 | 4; 7 | 0; 0 | 9; 0 | 5; 6 |
| Calls | 4,259 | 5,954 | 6,729 | 7,775 | 5,452 | 5,964 |
| Quotes | 825 | 1,041 | 1,409 | 859 | 1,221 | 1,263 |
| Payments; by named keys | 47; 7 | 97; 11 | 95; 22 | 95; 28 | 110; 22 | 122; 25 |
| `spending_limit_exceeded` | 7 | 14 | 39 | 15 | 23 | 37 |
| Tasks; sold | 23; 14 | 34; 25 | 36; 20 | 33; 26 | 46; 26 | 44; 30 |
| Revoked signing keys | 8 | 19 | 16 | 13 | 14 | 14 |
| Decided approvals | 8 | 17 | 25 | 10 | 12 | 25 |
| Changes of tables | 13 | 17 | 29 | 20 | 26 | 28 |
| SDK quotes that failed for a fault or overload | 5 | 0 | 0 | 0 | 0 | 0 |
| Lost or repeated payments, tasks or events | 0 | 0 | 0 | 0 | 0 | 0 |
| Quotes that valued the copy | Not checked | 122 | 0 | 0 | 0 | 0 |

No history was run twice. Seed 701's five failures were HTTP 429, because each quote built its profiles. With seed 704, waiters aborted five lock holders. In its six pauses of
the primary, the longest gaps between confirmed deposits were 2.1 to 2.7 s.

In directed cases, a sale settled in 1.2 s with one holder down. With both down or empty it stayed held, and settled once they returned or the buyer repeated the upload.

### Findings

- **An original's append freed its copy (fixed).** With seed 702, the original appended as many rows of another site, and every node then offered the copy. The
  test compared only pooled moments, as it did before the index. Rows of the same site did so too, once the original had grown 3.4-fold. Now the copy is also compared with the
  original as it was at the copy's enrollment. Keeping an earlier verdict was rejected, because answers would depend on a node's history. Testing every prefix was rejected, because it
  multiplies the false matches. The index has only the prefixes' means, because their covariances would add 66 KB an append. So a copy with offsets by class is still freed, and
  a copy of under a third of a table was never detected. The first attempt excluded an honest clinic that had received erased rows: `erased_share` is weighted by the remaining rows,
  and understated the prefix's erasures by half. The false match rate of the second test was not measured on real tables.
- **An upload with the other `dtype` did not restore lost chunks (fixed).** It confirmed the task, whose quotes still failed. Found by reading, and reproduced by a test.
- **A rotation could activate a revoked key (fixed).** An interrupted rotation leaves its candidate in the ring as `retired`. After its revocation, the next rotation destroyed the
  valid key and stopped the node. Found by reading, and reproduced by a test.
- A node logged an error when a peer died during a ping (fixed, without a test). The other traceback was that of a worker that was killed while it started.
- With seed 701, four quotes called a running seller `offline`. Its log shows that it changed gateways after a partition, about 1 s before the last of them began. That is within the 2 s age of presence.
- The document promised `unavailable` for a task whose two copies are lost. The answer is `not_found` with the advice to upload again, and the document now says so.

Other alarms were errors of the checker: a stored `forbidden`, an empty quote of only a `duplicate`, a ranking without any available seller, and the seller of a plain HTTP refusal.

### The changed tests

| Change since `6c2271ff` | As strict? |
| --- | --- |
| `test_transaction_commits_in_time_if_a_node_dies_during_a_failover` becomes `test_waiter_frees_the_lock_of_a_node_that_dies_during_a_failover` | Stricter. The first was an expected failure that could not fail. The second fails with `LockMonitor.start` disabled. No test bounds the time |
| `test_late_polls_do_not_extend_the_timeout_of_a_node` | Yes. It requires one exact reason at each step, and `offline` after the same time |
| `test_slot_is_released_once_whether_or_not_it_expires` is removed with its function | Yes. `test_slow_holder_loses_its_slot_once_unless_the_store_is_the_cause` detects a second release, and the other tests of that file a missing one |
| `test_load_that_follows_the_primary_causes_no_series_of_elections` | Stricter: it now passes with the same bound, and also requires one election |
| `testing/faults` gives each node a `failure_domain`, and imports have moved | Yes. No limit, timing, workload or seed changed |

Not checked: a wrong clock of a replica or in native code, a change of month, refunds, outcome audits, training jobs, buyer stores, several schemas, `revoke-key --force`, the replacement of a root,
the later copy of chunks to the store, and a restore. `finalize-upgrade` ran under faults, but had nothing to convert.

## A fourth check: refunds, jobs, outcome audits, a restore, a second schema and planted records

The scripts of the first three checks were outside the repository, and were lost. So a reviewer who wrote none of the product extended `testing/faults` instead:
[its README](../testing/faults/README.md#a-full-run) has the method. No history was run twice, and [the last section](#seeds-6-and-7) has seeds 6 and 7.

| Seed | 2 | 3 | 4 | 5 |
| --- | ---: | ---: | ---: | ---: |
| Faults | 17 | 18 | 32 | 33 |
| Calls | 14,454 | 24,785 | 29,321 | 27,047 |
| Payments; refunded | 248; 17 | 241; 30 | 502; 70 | 686; 95 |
| Deliveries that ran a training job | 0 | 4 | 7 | 5 |
| Payments voided by an outcome audit | 0 | 0 | 3 | 13 |
| Losses, leaks and wrong answers | 0 | 0 | 0 | 0 |

Seed 1 ended early with an error of the recorder. With seed 2, nobody bought from the control seller, so the search of the traffic and the logs proved nothing.

### What failed to exercise the features

- A generated `dermatology` market sold under 1.5 points, and gave no training job: its offered gains were below the deliverable ones. With two modes a class, an MLP's
  offered gain is 3 points above its deliverable gain, and that is 12 above the sketch's.
- No unimpaired build was seen to need a refund, so the nodes now impair the builds of some tasks.
- Faults with a mean gap of 8 s in each of three sequences left 39 payments in two minutes. The gap is now 20 s.

### Alarms

None was a loss or a wrong answer. The first shows a weakness, and the next three behavior that may surprise.

| Alarm | Cause |
| --- | --- |
| A forging seller passed its outcome audits (open) | The audit starts from the seller's sketch. With seed 3 the seller returned that start, which trailed its MLP pilot by 2.8 points, against a tolerance of 7.7. It then reversed its parameters, and failed with seeds 4 to 6. With seed 7 it passed the MLP audit again, 1.4 points behind against 7.3, probably because the exchange scales oversized updates down. The checker still reports such payments |
| A paid quote did not verify with the key ring | It was paid during its key's revocation, after the list was read. Its receipt verifies. The same holds for any quote that is paid later |
| An audit event had another cursor and position in a later read | It was concurrent with a journal entry, as documented. No event was lost or repeated |
| A quote stated credit that the restored store lacked | It followed a settlement that the killed archiver never got. No receipt had been issued, the payment settled again after the restore, and the quote was refused as `quote_outdated` |
| A free purchase had no delivery | The harness waited only for idle balances, which a payment of 0 cents does not change. It now waits for those too |
| `other_schema` made a quote `partial`; a failed delivery had no model | The checker did not know either case |
| An append listed nothing | `add` refused generated rows that resemble others, as in the second check |

### The changed tests

| Change | As strict? |
| --- | --- |
| `test_model_that_loses_to_the_free_alternative_is_replaced_and_refunded` has a free model of 100% | **No.** A second condition then gives the same result, so the check of the margin had no test. `test_sellers_are_paid_only_for_a_margin_over_the_best_free_model` fails without it |
| `test_all_nodes_agree_on_one_new_owner_after_a_fault` no longer quotes before its fault | **No.** It lost the case of a task with a standby whose owner and directory node both fail. A second test has it again, and passes |
| `test_stolen_key_signs_nothing_after_its_revocation` refuses by a used idempotency key | Yes. The purchase is stored before that refusal too. Its other changes only add assertions |
| `test_reader_misses_nothing_of_concurrent_writers` takes its cursor before the writers start | Yes. It expects the same events |
| `test_purchases.py` matches a whole score, and more of a message | Stricter |
| The other placement tests | Yes. They add cases, or keep a task on its node during the setup. The loss of a node became that of each site |
| All others that changed since `655cf92a` | Yes. They add cases, or follow a renamed function |

Not checked: wrong clocks, full disks, separate machines, buyer stores, a bucket, a restore to an earlier time, imported receipts, a change of month, clinics' policies, rankings, targets,
tasks over the store's budget, and features wider than 64. The search does not cover a seller's other network connections, or a record that is scaled or projected.

## Seeds 6 and 7

| `--seed`, `--seconds` | 6, 300 | 7, 280 |
| --- | ---: | ---: |
| Faults | 33 | 34 |
| Recorded calls, and quotes among them | 26,918; 4,908 | 26,236; 3,338 |
| Payments, and voided ones among them | 608; 72 | 537; 75 |
| Full and partial refunds, from impaired builds | 97; 6 | 57; 10 |
| Deliveries that ran a training job; payments voided by an outcome audit | 4; 2 | 7; 0 |
| Deliveries of simulated quotes; of a second schema | 8; 53 | 7; 43 |
| Payments refused by a key's limit; replaced signing keys | 64; 20 | 55; 16 |
| Receipts and transfers that the restore had to keep | 518; 1,038 | 469; 943 |
| **Lost, repeated or wrong payments, quotes and events** | **0** | **0** |
| Payments to a seller that forged its outcome audit and passed | 0 | 10 |
| Searched MB of sellers' traffic; of logs, store and archive | 45; 213 | 44; 205 |
| **Sellers' records or IDs found** | **0** | **0** |

The second run exits with 1 for those ten payments. The forged pilot trailed the seller's own by 1.4 points, and the audit's [tolerance](../docs/concepts/outcome-audits.md#the-verdict) was 7.3,
and that release did not yet test the direction of the audit's updates.

The search found its positive control in all four sources. It finds copies of values, IDs and their hashes, and does not measure [what noisy releases reveal](../docs/concepts/privacy.md).
The checker reported each of 21 deliberate corruptions of the first history.

Payments resumed 2.8 to 21 s after a loss of the primary.
