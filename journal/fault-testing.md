# Fault testing

## Problem

The ledger's own tests share its author's assumptions. The promises needed a check that knows only
what a client knows. The checker was therefore written from the manuals and the wire types, and
committed before its author read the ledger, the store or the exchange. Two rules changed afterwards,
both to follow the manuals: a suspended key may answer `forbidden`, and a seller keeps its reserve
in a refund.

## Choosing the linearizability check

| Option | Result |
| --- | --- |
| Search over orders, as Knossos and Porcupine do | Not built. A payment touches several accounts, so the history does not split by key, and the first run had 22,900 calls of unknown outcome, each open to the end |
| Invariants on the final state only | Not built. It cannot see a stale read |
| The statements as a witness order, then a greedy position for each call | Chosen. 207,000 calls take 30 s, most of it outside this step. A false witness can only make the check fail |

Commitments and statuses are not in the statements. They are checked as registers, against the
period in which an entry can have applied, so a violation inside that period goes unseen.

## What the runs found

| Finding | How it showed | Fix |
| --- | --- | --- |
| A node hung for good after a loss of the majority | The first run of all local faults stalled. A dump of the node's tasks showed the driver's topology lock held by nobody: before Python 3.12, a cancelled `asyncio.wait_for` can leave an orphan task that takes it | `store/mongodb_client.py` replaces that function |
| Transfers never recovered after an outage | 1,300 requests waited on the action log's lock, with suspensions behind them. Six minutes after healing, 521 transfers were still retrying | One log key for each transfer, without the lock |
| A transfer or hold could apply and then answer `unavailable` | Reading the code behind that queue | It answers `outcome_unknown` |
| A seller that sells steadily could not reissue | With no fault, one reissue in three timed out after 30 s, because an audit was always pending | A reissue queues between two audits |
| A revoked seller's payment stayed held | A manual probe of the operator's guide | A suspension voids held payments at once |
| Refunds were too small | 154 `delivery` violations in the first run on separate machines. A quote capped the reserve and a refund did not | Already fixed in a commit just after the one that ran |

No run lost, doubled or unbalanced funds, or served a stale read.

## What the harness got wrong

- The planted commitment bug was not caught at first: too few payments straddled a reissue by chance.
  The workload now takes quotes before each reissue and pays them during and after it.
- The final reads retry at random nodes, which would have hidden the hung node. Each node's last call
  must now succeed.
- Machines looked up the leader at the instant of the fault. One that was slower saw the other's
  paused replica and skipped its own part. They now look it up half a second earlier.
- In the first run, Python wrote no bytecode, so each restart took about 10 s. One power loss hit a
  second replica before the first was back, and that outage lasted 50 s.

## The two runs on separate machines

Both had the same machines, workload and seed. Fewer replica faults applied in the second, because a
fault is skipped while a replica is still catching up, so it got four more network and disk faults to
pass 100. The second settled 11,935 payments.

| | First, `873bee7` | Second, `add5806` |
| --- | --- | --- |
| Payments; faults | 12,295; 103 | 12,855; 103 |
| Violations | 154, all of the refund bug | 0 |
| Error of quotes during faults, logistic; MLP | 0.62; 1.59 | 0.45; 0.93 |
| Losses of the leader after which any payment settled within 5 s | 12 of 12, without the double fault | 8 of 11 |
| Slowest of those; slowest new payment | 4.8 s; 7.4 s | 5.4 s; 7.4 s |
| p99 for healthy sellers with 0, 5% and 25% faulty, worst of three | 5.9, 1.1 and 1.2 s | 0.74, 0.56 and 0.45 s |

## Failover is not yet fast enough

The first measure was the time until a newly submitted payment settles. It exceeded 5 s, and the time
until any payment settles was added beside it afterwards, as the literal reading of "settlement
resumes". Both are reported, and both miss the target when the leader goes silent.

In the first run, reads answered again after 2.0 to 2.6 s at most nodes if the leader's connections
were reset, and after 3.0 to 3.9 s if it was silent. A new hold took up to 1.1 s more, and its
settlement another 0.7 to 2.5 s. The last part is probably queueing: an MLP delivery takes about 3 s
of a worker, deliveries may fill every background slot, and a 70 ms proof check waits for one while
the quotes of the outage arrive together. Not tried: a slot reserved for proof checks, and a shorter
driver timeout for a silent primary.

## A shorter third run

Commit `f958ac1` ran for 12 min 13 s on the same machine sizes, workload and seed, with one cycle of
the schedule and 17 of the 26 network, power and disk-speed faults. It had 129,770 calls, 8,219
payments and 56 faults, with no full disk among them. The checker found no violation, no funds stayed
held, and `lattice ledger verify` passed on 29,073 entries. After 8 losses of the leader, any payment
settled in 2.9 to 5.0 s and a new one in 3.9 to 6.7 s. Quote accuracy was not measured.

The history was written about 4 minutes after the load stopped, against about 1 minute in the second
run. The cause was [a backlog of deliveries](settlement.md#the-delivery-queue).

## The second review

A second model, which had written neither the product nor the checker, listed the promises again and
compared them with what a history could show.

| Gap in the check | Now |
| --- | --- |
| A status write of unknown outcome stayed possible for ever, so after the first timeouts the suspension check could not fail | A later confirmed write ends it |
| The two revocations came 5 s into a run, before any fault, and hit parties that never traded | Parties are revoked in the middle of their trades, and a new buyer is admitted, rekeyed and suspended or revoked every second |
| The third run downloaded 14 models and compared only their digests | Each downloaded model is scored on its buyer's validation set |
| Every seller was honest, so nothing showed that an audit gates a payout | Two sellers answer from another table, and a stopped seller must not be paid |
| The refund's bound guessed the reserve from the cheapest line seen | The quote states the reserve |
| No pauses, jobs, statement pages, action log or requests for another buyer's objects | Recorded and checked |
| Only replicas had a full disk, and no seller a wrong clock | Every role has both |

The fourth run, of `72efdaf`, had 5,633 payments and 44 faults, and **no violation**. It still exposed
four faults, all seen in its timeline and error counts, not by the checker.

| Finding | How it showed | Fix |
| --- | --- | --- |
| The ledger took no write for 84 s, with three healthy replicas | Reads succeeded throughout. Reproduced with libfaketime: the server schedules the abort of dead transactions by its wall clock. The primary's clock had been set ahead and back 40 s before a node was killed, and the stall ended when the schedule killed that primary | A supervisor restarts its server after a backward step of the clock. The report now lists the longest gaps between writes |
| 4 of 566 new buyers ended with a dead API key | The final reads waited for them until their timeout. An admission that had timed out applied after its retry | Changes carry the directory's version as a precondition, and the checker no longer excuses a late write |
| The slowest deliveries took 9 minutes | The new latency figure | [Takeovers favour the oldest](settlement.md#the-delivery-queue) |
| A full disk on an exchange node raised a bare `OSError` | One line in a log; no client saw it | It is `unavailable` |

Reading the code found more: a [suspension that was not atomic](settlement.md#suspensions), a revoked
party's balance that could never be withdrawn, a statement that nobody could read after a revocation,
refunds that followed the tariff at delivery instead of the quote's, and a build that killed its
worker and was retried for ever.

## The fifth run

Commit `1b2b989` had 8,396 payments and 99 faults. Failover took 3.4 to 9.7 s, and the delivery p99 was
557 s. The ledger's stall and the dead keys did not return: 13 overtaken changes were refused with `version_conflict`.

| Finding | How it showed | State |
| --- | --- | --- |
| Before the run: directory changes collapsed after an outage | The replica test never ended on 2 cores. At 12 writes a second, queued admissions outlasted their timeout and were retried for ever | Fixed by group commit |
| An honest seller was delisted by an outcome audit, and 61 honest payments were voided | 679 violations, all about that seller. The first guess was a pilot cut short by a fault, which reading had just found and `ffdea28` fixed. The logs show 16 of 16 rounds | The minimum size of `3f4a3b9`, found separately on smaller sellers. Checked on one machine only, without faults |
| The delivery tail stayed at 9 minutes | The latency figure | [Open](settlement.md#the-delivery-queue) |
| 16% of settled payments had a refund: 21% of MLP purchases, for 5% of their price | The report | Open; it is an error of the deliverable gain |

The first comparison of healthy sellers' latency reused one task and seed for each share of faulty
sellers, so the later shares were answered from the result cache in half the time. It was repeated
with new tasks.

## The sixth run

Commit `d99898a` ran for 13 minutes on the same machines and seed, with one cycle of the schedule and
six more losses of the leader: 8,679 payments and 62 faults. No honest seller was marked, and the
checker of that commit found no violation. This time each node also logged the duration of every step
of a payment.

| Finding | Evidence | Cause |
| --- | --- | --- |
| Failover took over 5 s in 5 of 11 cases, at most 6.3 s | Elections began after 2.0 to 2.2 s, and every node had an answer from the new primary within 0.2 s of its first write. Single ledger transactions then took up to 2.9 s | Five committers retried the lock at random, so one could lose many turns. [The fix](replica-failover.md) |
| Delivery p99 of 420 s | Median 13 s if the settling node survived (6,804 payments), and 234 s if it restarted (1,331) | A saturated node took over one delivery a second. [The fix](settlement.md#the-delivery-queue) |
| 23% of MLP purchases were refunded | Without the two reissuing sellers, 6% were, and none of 1,935 logistic ones | **A bug**: a model built after a reissue lost the seller's pilots |
| Nodes were 51% idle with a full backlog | `vmstat` | Deliveries got 3 of 7 workers while any quote was arriving |

Three guesses were wrong. The second run's "a proof check waits for a worker" is not what delays a
failover. The driver seemed to find the new primary up to 1.2 s late, but it only publishes its events
once a second. And the refunds were twice put down to the error of the deliverable gain, without
splitting them by seller. Each refund was correct, so the checker passed. It now requires a logistic
model to have its deliverable gain, and reports 31 violations in this history.

Reading the code found that a seller could switch its outcome audit off by withdrawing its approval of
pilots.

## Do the named tests hold their promises?

72 mutants each broke one promise in the source, such as a skipped check or an omitted write, and ran
against the tests that `docs/concepts/guarantees.md` named for it, or would name.

| Result | Mutants | Action |
| --- | --- | --- |
| Detected | 59 | |
| Detected only by a test that the page did not name | 12 | The page names that test. Only the history checker detects unrounded gains and a receipt for the wrong entry |
| Not detected | 1 | The store's test of serial transactions passed without the lock, because it wrote one key. A test of write skew was added |

The system test of a commitment that is replaced after the hold passes without the ledger's check,
probably because the possession audit sees the replacement first. The mutants were a one-time check and are
not kept: they are edits to single lines, which most refactorings would invalidate.

## Two runs of the released code, both without a history

**The seventh run**, of `9d57647` with seed 2, ended after 3.5 minutes of load. On a node with a full
disk, the handler of an `OSError` wrote a log line, structlog's writer raised, and a quote got a
response that was not JSON. By reading, the same error could end any periodic loop. The node now logs
through the standard library, as the supervisor already did. The recorder crashed on that response and
lost its history, and the faults ran on for ten minutes before anyone looked. It now records
`malformed_response`, which is a violation. `lattice ledger verify` passed on 3,035 payments.

**The eighth run**, of `ec517b2` with the same seed, applied 59 faults, two full disks on that node
among them. The machines were then left running by accident, and were released over their budget
before the final reads, so nothing was checked. Only the logs remain:

| From the logs | Result |
| --- | --- |
| The load | Ran for 29 minutes without a crash |
| Errors in the exchange nodes' logs | None, but a line written on a full disk is lost |
| A new primary after a kill or power loss (4) | Within 0.4 s, against 2.1 to 2.2 s for a kill in the sixth run |
| A new primary after a pause or partition (5) | 1.6 to 2.1 s |

## At 80% of the peak

The recorder now writes as it goes, and the injector applies network faults itself through a TUN device,
because their target is whichever replica leads. `docs/concepts/guarantees.md` has the method.

| Finding | How it showed | Change |
| --- | --- | --- |
| The driver was the bottleneck | A p99 over 100 s beside nodes that were 90% idle. One process ran all clients, and each waiting call polled | Three processes, and a limit on a client's polls |
| A backlog outlasted its fault by minutes | A p99 of 30 s or more with a median of 4 s, and up to 1,111 quotes `rate_limited` in a fault. About 6% of attempts were cancelled hedges, and a valuation took 112 ms instead of 98 | [Four changes to the SDK](client-routing.md#under-a-backlog) |
| Sellers were omitted while they failed over | 41 to 89 calls in a fault | The gateway keeps them offered |
| Every node restarted before the sellers redialled | 539 quotes ended `seller_unavailable` | A new node answers `unavailable` at first. Not repeated on separate machines |
| **Three sites never recovered from two killed replicas**, 3 of 3 | Every disk inspection failed. The server closes its connections when it finds itself outside the set, and the slow links delayed that until the supervisor had connected | `7bc7883` reconnects |

Between the trial and the campaign, the gap after a node's restart also grew from 12 to 30 s, because
the trial had measured overlapping recoveries; the other gaps shrank to 10 s. So the SDK's changes do not
account for all of the difference. The campaign, of `d047208`; the last gap of `no_majority_killed` was
still open when the load ended:

| Fault | Runs | Longest gap, s | p99, s | Failed quotes | Wrong omissions |
| --- | ---: | ---: | ---: | ---: | ---: |
| `bridge_then_dead_leader` | 3 | 0.9 | 3.4 | 0 | 0 |
| `clock_ahead_node` | 3 | 0.3 | 5.1 | 0 | 0 |
| `clock_ahead_replica` | 3 | 0.3 | 3.2 | 0 | 0 |
| `clock_ahead_seller` | 3 | 0.1 | 1.3 | 0 | 0 |
| `clock_behind_node` | 3 | 0.2 | 1.8 | 0 | 0 |
| `clock_behind_replica` | 3 | 0.3 | 1.4 | 0 | 0 |
| `clock_behind_seller` | 3 | 0.4 | 2.0 | 0 | 0 |
| `crash_after_confirm` | 3 | 0.1 | 18.0 | 0 | 0 |
| `crash_after_deliver` | 3 | 0.1 | 1.7 | 0 | 0 |
| `crash_after_hold` | 2 | 0.2 | 5.8 | 0 | 0 |
| `crash_after_possession_audit` | 3 | 0.3 | 2.8 | 0 | 0 |
| `crash_after_reserve` | 3 | 0.2 | 6.9 | 0 | 0 |
| `crash_after_settle` | 2 | 0.2 | 1.8 | 0 | 0 |
| `crash_after_status_change` | 2 | 0.3 | 1.2 | 0 | 0 |
| `crash_after_verify` | 3 | 0.2 | 16.0 | 0 | 0 |
| `destroyed_leader` | 3 | 0.5 | 2.5 | 0 | 0 |
| `dropped_connections` | 3 | 0.5 | 8.8 | 0 | 0 |
| `empty_disk` | 3 | 0.5 | 2.8 | 0 | 0 |
| `empty_disk_node` | 3 | 0.1 | 1.2 | 0 | 0 |
| `full_disk` | 3 | 0.4 | 1.8 | 0 | 0 |
| `full_disk_node` | 3 | 0.2 | 1.7 | 0 | 0 |
| `full_disk_seller` | 3 | 0.3 | 1.7 | 0 | 39 |
| `isolated_follower` | 2 | 0.1 | 1.0 | 0 | 0 |
| `isolated_leader` | 3 | 0.3 | 1.4 | 0 | 0 |
| `isolated_node` | 3 | 0.2 | 3.8 | 0 | 0 |
| `isolated_node_and_empty_disk` | 3 | 0.4 | 3.3 | 0 | 0 |
| `kill_follower` | 3 | 0.2 | 1.7 | 0 | 0 |
| `kill_leader` | 3 | 0.2 | 1.9 | 0 | 0 |
| `kill_leader_and_node` | 3 | 0.3 | 4.0 | 0 | 0 |
| `kill_node` | 3 | 0.2 | 2.2 | 0 | 0 |
| `kill_seller` | 3 | 0.1 | 8.7 | 0 | 0 |
| `large_task` | 3 | 0.2 | 8.1 | 0 | 0 |
| `leader_cannot_receive` | 3 | 0.4 | 2.2 | 0 | 0 |
| `leader_cannot_send` | 3 | 0.3 | 1.3 | 0 | 0 |
| `leader_cut_from_follower` | 2 | 0.3 | 1.7 | 0 | 0 |
| `leader_cut_from_nodes` | 3 | 0.3 | 1.5 | 0 | 0 |
| `long_pause_leader` | 3 | 0.7 | 1.9 | 0 | 0 |
| `lost_site_0` | 3 | 0.2 | 22.6 | 5 | 0 |
| `lost_site_1` | 3 | 0.8 | 25.3 | 5 | 11 |
| `lost_site_2` | 3 | 0.7 | 13.9 | 1 | 13 |
| `no_fault` | 6 | 0.5 | 3.2 | 0 | 0 |
| `no_majority_killed` | 3 | 59.0 | 116.8 | 8325 | 0 |
| `no_majority_long` | 3 | 27.9 | 89.5 | 1176 | 351 |
| `node_cannot_send` | 3 | 0.2 | 4.0 | 0 | 0 |
| `node_cut_from_client` | 3 | 0.1 | 3.4 | 0 | 0 |
| `node_cut_from_leader` | 3 | 0.1 | 1.1 | 0 | 0 |
| `node_cut_from_nodes` | 3 | 0.2 | 1.6 | 0 | 0 |
| `node_cut_from_replicas` | 3 | 0.2 | 2.1 | 0 | 0 |
| `old_disk` | 3 | 0.6 | 1.5 | 0 | 0 |
| `old_disk_seller` | 3 | 0.1 | 1.1 | 0 | 0 |
| `packet_loss_leader` | 2 | 0.1 | 1.6 | 0 | 0 |
| `packet_loss_node` | 3 | 0.4 | 1.5 | 0 | 0 |
| `pause_follower` | 3 | 0.2 | 1.8 | 0 | 0 |
| `pause_leader` | 3 | 0.3 | 1.5 | 0 | 0 |
| `pause_node` | 3 | 0.4 | 4.2 | 0 | 0 |
| `pause_seller` | 3 | 0.1 | 1.1 | 0 | 0 |
| `power_loss_leader` | 3 | 0.3 | 1.7 | 0 | 0 |
| `power_loss_node` | 3 | 0.3 | 1.8 | 0 | 0 |
| `silent_connections` | 3 | 0.2 | 1.5 | 0 | 0 |
| `slow_disk_leader` | 3 | 0.3 | 1.5 | 0 | 0 |
| `slow_leader` | 2 | 0.4 | 3.8 | 0 | 0 |
| `slow_node_400ms` | 3 | 0.2 | 1.8 | 0 | 0 |
| `slow_node_800ms` | 3 | 0.1 | 8.3 | 0 | 0 |
| `slow_node_and_paused_leader` | 2 | 0.2 | 6.5 | 0 | 0 |

A fault with two runs was skipped once: a replica was still rebuilding, which took 74 s in one case, or no
request reached the crash point. The 39 omissions were `audit_overdue`; all sellers share the disk that was
filled. The only 8 payments voided as `audit_timeout` fell in the store's long outage.

**One violation.** An honest seller ended `delisted` after an erasure. A minute before it, the machine's code
had been replaced by mistake with a later commit that has another erasure format, while its node and the exchange
still ran the old one. That is the probable cause; it was not reproduced. **One history is missing**: after the long outage,
the recorder's own retries saturated its process.

Open:

- **A large task still slows the others** (a p99 of 2.9, 5.4 and 18.5 s at `b1e0060`). Its callers spill to every
  node, and each prepares it and runs a low-priority worker. Those may slow the others through shared cores.
  Not tried: keeping such a task on one node.
- **Under a backlog the p99 is about five times the median.** A job that is refused after 5 s in the queue rejoins
  it at the back. Not tried: sending the call's age, and queueing by it.
- **After 25 s without a majority**, two of three markets had not drained 85 s later, and calls failed when their 30 s of
  retries ended.
- **Settlement takes 7 to 13 s** if a leader dies after 45 s cut off from a follower. The cause was not isolated.
- The first saturated period overstates the peak, because the driver's processes start it at different times, so
  it is ignored. At the end of the three single-site runs, the peak was 89 to 121% of the one at their start.

## The second campaign

Most of the first campaign's misses had one shape: after the loss of a node, a median of 2 to 4 s with a p99 of
8 to 24 s. [Routing](client-routing.md), [the gateway](gateway-faults.md) and
[failover](replica-failover.md#a-fifth-round-where-the-seconds-go) changed, and so did the cost of a quote.

| Finding | How it showed | Change |
| --- | --- | --- |
| **A trial collapsed for three minutes** | The primary sent 67 MB a second. Each quote read its 0.9 MB task once for every earlier purchase of its lineage | Those reads are shared and go to any replica, and final purchases are cached |
| The workload had changed unnoticed | Lineages had become tolerant of rounding, so its tasks, which differed in one value, shared one. That exposed the row above | Each task has its own row count |
| A saturated primary was replaced as slow, four times in that trial | On separate machines, overload does not slow all replicas alike | None; the manual says so |
| The only append came before the first fault, and no check read its result | Reading the workload | Repeated appends, and the `table` check |
| A restarted node showed a disconnected seller as online, with less privacy spent | A `seller` violation in one of five runs on one machine. The node had read a dead node's roster | The node that closes a connection announces the reports that it outdates |
| Quotes failed in the backlog after an outage | The outage lowered the SDK's estimated throughput, and waiting used up `retry_seconds` | Both are fixed, after the campaign, and tested only on a simulated clock |

The first twelve minutes of the campaign were lost: its commit failed every AUROC quote, and the measurement of the
peak counts only successes. The repeat on `894cdcb` therefore had a shorter schedule. Sites were lost every 52 s instead of 90, and
outages followed each other after 22 to 80 s, so most began in the previous one's backlog. Each market ran one of the three
faults that restart every node. Four faults were skipped, three of them soon after the bridge's dead leader restarted; the power loss destroyed the
logs of that time. Everything from the lost sites on ran with 40 to 80 ms between the sites, at 80% of the peak on one site.

Node and seller faults with one run, `pause_leader` and `leader_cannot_send` belong to the overlapping part.

| Fault | Runs | Longest gap, s | p99, s | Failed quotes | Wrong omissions |
| --- | ---: | ---: | ---: | ---: | ---: |
| `bridge_then_dead_leader` | 3 | 0.3 | 1.1 | 0 | 0 |
| `clock_ahead_node` | 1 | 0.1 | 0.5 | 0 | 0 |
| `clock_ahead_seller` | 1 | 0.3 | 1.1 | 0 | 0 |
| `clock_behind_node` | 1 | 0.0 | 0.6 | 0 | 0 |
| `clock_step_then_dead_nodes` | 1 | 10.5 | 46.8 | 14 | 0 |
| `crash_after_deliver` | 1 | 0.3 | 3.8 | 0 | 0 |
| `crash_after_hold` | 1 | 0.0 | 1.3 | 0 | 0 |
| `crash_after_reserve` | 1 | 0.4 | 2.9 | 0 | 0 |
| `dropped_connections` | 3 | 0.4 | 1.4 | 0 | 0 |
| `full_disk_node` | 1 | 0.0 | 0.8 | 0 | 0 |
| `full_disk_seller` | 1 | 0.1 | 3.4 | 0 | 0 |
| `isolated_leader` | 3 | 0.4 | 1.0 | 0 | 0 |
| `kill_leader` | 2 | 0.2 | 1.2 | 0 | 0 |
| `kill_node` | 1 | 0.2 | 1.1 | 0 | 0 |
| `large_task` | 3 | 0.2 | 1.9 | 0 | 0 |
| `leader_alone_then_empty_disk` | 1 | 17.3 | 57.9 | 371 | 0 |
| `leader_cannot_send` | 3 | 0.3 | 2.8 | 0 | 0 |
| `leader_cut_from_nodes` | 2 | 0.3 | 1.0 | 0 | 0 |
| `long_pause_leader` | 3 | 0.3 | 1.4 | 0 | 0 |
| `lost_site_0` | 3 | 0.6 | 25.6 | 71 | 0 |
| `lost_site_1` | 3 | 0.7 | 9.5 | 0 | 0 |
| `lost_site_2` | 2 | 0.2 | 20.2 | 0 | 0 |
| `no_fault` | 3 | 0.1 | 1.0 | 0 | 0 |
| `no_majority_killed` | 3 | 13.6 | 54.1 | 1860 | 0 |
| `no_majority_long` | 3 | 26.8 | 49.8 | 7284 | 0 |
| `no_majority_paused` | 3 | 4.2 | 37.5 | 0 | 0 |
| `node_cut_from_nodes` | 3 | 0.2 | 1.1 | 0 | 0 |
| `old_disk_outvotes_leader` | 1 | 31.1 | 86.8 | 2295 | 0 |
| `old_disk_seller` | 1 | 0.3 | 1.1 | 0 | 0 |
| `pause_leader` | 3 | 0.3 | 1.5 | 0 | 0 |
| `pause_node` | 3 | 0.1 | 1.1 | 0 | 0 |
| `pause_seller` | 1 | 0.1 | 0.7 | 0 | 0 |
| `power_loss_all_replicas` | 3 | 26.5 | 54.5 | 10715 | 0 |
| `power_loss_node` | 3 | 0.3 | 2.8 | 0 | 0 |
| `silent_connections` | 3 | 0.2 | 0.9 | 0 | 0 |
| `slow_disk_leader` | 3 | 0.3 | 1.6 | 0 | 0 |
| `slow_leader` | 2 | 0.3 | 1.1 | 0 | 0 |
| `slow_node_400ms` | 3 | 0.2 | 1.1 | 0 | 0 |
| `slow_node_800ms` | 3 | 0.2 | 1.3 | 0 | 0 |
| `slow_node_and_paused_leader` | 3 | 0.3 | 1.3 | 0 | 0 |

**The machines were released during the final reads.** On three sites, the check of about 1,000 short-lived buyers took longer than
planned, and the statements come after it. What needs no statement was checked: quotes and their commitments, jobs, idempotency
keys, minorities, isolation, refusal codes, sellers and tables, and that each of 7,913 final payments always had one
receipt. There was no violation, and no `audit_timeout`. The histories have 96 erasures, 6 appends and 556 refused repeats.
The times of settlement come from receipts and the statement pages that clients saw, so they are upper bounds.

The whole checker then ran on one machine, with each role in a network namespace, three nodes, and 74 quotes a second, 30% of
the peak. That history has 78,898 calls, 2,589 payments and 26 faults, and no violation. Its 21 losses of the leader
interrupted settlement for 1.0 to 4.0 s, with a median of 3.1.

One more market, of `4667cbc`, ran on separate machines at 448 quotes a second, 80% of its peak. Its history is complete: 43,806 calls,
1,323 payments and no violation.

| Fault | Longest gap, s | p99, s | Failed quotes | Without settlement, s |
| --- | ---: | ---: | ---: | ---: |
| `dropped_connections` | 0.4 | 1.6 | 0 | |
| `leader_cannot_receive` | 0.2 | 0.9 | 0 | 3.0 |
| `isolated_node` | 0.1 | 0.8 | 0 | |
| `leader_cut_from_nodes` | 0.3 | 0.9 | 0 | 3.5 |
| `slow_leader` | 0.2 | 0.9 | 0 | |
| `pause_leader` | 0.2 | 1.1 | 0 | 3.4 |
| `crash_after_confirm` | 0.1 | 1.7 | 0 | |
| `kill_leader` | 0.3 | 0.7 | 0 | 0.6 |
| `no_majority_long` | 25.9 | 34.0 | 863 | |

So the SDK's fixes did not end the failures around an outage: 860 in that minute, and 1,000 in all, were `rate_limited` within 0.5 s,
from 2 to 45 s after the majority had returned. **Three were `internal_error`**, 2.6 s after its return.
They came from the quote load, which the checker does not read, and the nodes' logs were not kept.

Open:

- A lost site leaves 120% load for 15 s. Its backlog alone takes 3 s to serve, so no routing can reach a p99 of 3 s.
- After a power loss on all replicas, service took 26 s to return. Crash recovery runs once for the inspection and again
  for the start. More frequent checkpoints (`syncdelay`) were not tried.
- The first campaign's other kinds were not repeated on separate machines: among them a destroyed machine, full and
  old disks of replicas, packet loss, isolated nodes, and most crash points.

## A stale budget report

`test_node_and_seller_faults_break_no_promise` failed in one of four runs of the suite after `7f77440`: the
exchange reported a seller's spent epsilon as 7.28 after it had reported 7.51. The seller's own accountant still
had 7.51, so it regained no budget. It had failed over to another node, and was revoked five seconds later, so it
never reported again. The probable cause is that an older report replaced the last one. [That was the cause](bugs/older-report-replaces-newer.md).

## The second campaign's summary

Three markets of commit `894cdcb` ran [`testing.faults`](../testing/faults/README.md#a-run-on-separate-machines), each
with 32 sellers on 11 virtual machines: 6 nodes of 4 cores and 3 replicas of 2. The default SDK requested 357 to 409
distinct quotes a second, **80% of each market's measured peak**. Figures are the worst run's, until the next fault.
No quote wrongly omitted a seller.

| Fault | Runs | Longest gap, s | p99, s | Failed quotes |
| --- | ---: | ---: | ---: | ---: |
| None | 3 | 0.1 | 1.0 | 0 |
| Leader killed, paused or isolated | 8 | 0.4 | 1.4 | 0 |
| Leader cut from all nodes | 2 | 0.3 | 1.0 | 0 |
| Leader cut from a follower, then dead | 3 | 0.3 | 1.1 | 0 |
| Leader 300 ms slow | 2 | 0.3 | 1.1 | 0 |
| Leader's disk at 20 IOPS | 3 | 0.3 | 1.6 | 0 |
| Node paused or powered off | 6 | 0.3 | 2.8 | 0 |
| Node 400 or 800 ms slow | 6 | 0.2 | 1.3 | 0 |
| Node cut from the others | 3 | 0.2 | 1.1 | 0 |
| Client's connections dropped | 3 | 0.4 | 1.4 | 0 |
| 10,000 silent connections | 3 | 0.2 | 0.9 | 0 |
| A task of 200,000 rows | 3 | 0.2 | 1.9 | 0 |
| Overlapping faults | 6 | 0.4 | 3.8 | 0 |
| One of three sites lost for 15 s | 8 | 0.7 | 25.6 | 71 |

- **A lost site misses the target** of a 3 s p99 at that load, with 5.3 s at best: the other two have too little capacity. At 60% of the peak,
  in [network namespaces](background-pacing.md#a-lost-site), five losses failed no quote, with a p99 of 1.5 to 7.6 s. The other sites
  also start with cold caches, so keep three sites below half of their peak.
- **Settlement** resumed within 5 s after all 16 single losses of the leader (median 3.5 s, maximum 4.6), 4 of 6 with
  overlapping faults (8.7), and 2 of 3 with a lost site (5.4). Those runs predate the release of a dead node's lock: with a paused primary and then
  a dead holder, the ledger now commits after 2.4 to 2.7 s (five runs on one machine).
- **Without a majority or any node**, quotes wait. Every market recovered by itself from 15 such outages, with gaps of
  4 to 31 s, but up to 10,715 quotes failed in one outage and its backlog.
- **The histories** lack their final statements, so escrow, linearizability and deliveries were not checked. The checks of
  quotes, commitments, keys, minorities and sellers found no violation in 352,544 calls.
- **A fourth market**, of `4667cbc` at 448 quotes a second, passed the whole checker with 1,323 payments. Its eight single faults had
  a p99 of 1.7 s at most and no failed quote, and its four losses of the leader cost 3.5 s at most. In the backlog after 25 s
  without a majority, 1,003 quotes failed, three with an unexplained `internal_error`.
- **In network namespaces** on one machine, at 30% of the peak, the whole checker passed on 2,589 payments and 26 faults.
  Settlement resumed within 4.0 s after all 21 losses of the leader.
