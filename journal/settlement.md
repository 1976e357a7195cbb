# Settlement and delivery

## Problem

A payment has eight steps on up to 64 sellers, and its node may die between any two. It must finish
within seconds on another node, without a master, and a popular seller must not prove possession
once for every payment.

## No lease on a payment

The first plan gave each payment a fenced lease. It was dropped before it was built: the ledger
already takes each decision once, and a verdict is a fact about a commitment, whoever obtained it.
Two nodes that drive one payment reach the same end, so a lease would only add three store
operations and make a retry at another node wait for a takeover. Leases remain where duplicate work
costs something: pilots (privacy), model building (CPU) and the recovery sweep.

Time from the fault of the paying node to settlement, with no retry by the buyer
(`python -m benchmarks.settlement.failover`):

| Sweep | SIGKILL: median, max | SIGSTOP: median, max |
| --- | --- | --- |
| A new lease holder waits three sweeps (4 faults each) | 6.3, 6.4 s | 7.9, 8.6 s |
| It resumes everything at once (6 faults each) | 3.8, 4.2 s | 7.4, 9.5 s |

A frozen node costs more, because its sellers must first notice the silence and fail over.

## Sharing audits

The obvious rule, "join the next audit that starts after the request", does not survive retries: a
relayed request that times out and is repeated would wait for yet another audit, so a slow seller
would never be seen to pass. Requests therefore carry their hold's journal position, and a passed
audit records the highest position known before its seed was drawn. Repeating a request is then free.
With 8 sellers and Zipf mixes, audits for each payment line fell from 1.00 with one client to 0.53
with 16 and 0.18 with 64, and the cost of a purchase from 0.74 to 0.22 core-seconds.

Only an attempt that starts after the deadline may void a payment, and time spent in the exchange's
own verification queue does not count. Otherwise a frozen or overloaded node would blame the seller.

## Delivery

- **The hold reserves the training budget.** At first a reservation was a charge, so it came after
  the audits. That still burned a seller's budget if the ledger then voided the payment, and only
  one of the void paths closed the session. A seller now charges at the first round, and every void
  cancels the job.
- **Jobs start from public parameters.** A warm start from the deliverable model would converge
  sooner, but would send sellers a function of the buyer's rows and of other sellers' sketches. The
  cold start has a second benefit, noticed later: a job depends on no buyer, so one job serves every
  later purchase of its sellers. At first each purchase took a quarter of the remaining budget.
- **A refund stops at the reserve.** The first formula refunded `shortfall / priced_gain` of the
  whole line. A buyer with a noisy validation set gets a priced gain near zero and a shortfall by
  chance, and so would have had the model for nothing. This was found by reading, not by a run.
- **Recovery must not duplicate a backlog.** The sweep first rebuilt every model that was 10 s late,
  which doubles the work exactly when the workers are behind. A lease taken just before the build
  turns the sweep into work stealing.
- With the first estimator, the distilled MLP fell 0.8 points short of `deliverable_gain` on average,
  and 22 of 25 MLP purchases were refunded 19% of their price in all. Logistic models matched their
  quotes. Refunds kept the buyer whole, but the fault was in the estimate. With the second
  estimator and shared jobs, on another market, 4 of 88 MLP purchases were refunded.
- **Concurrent purchases shared no job.** One job ID for a mix would let one payment's void close the
  session of another, and a seller never reopens a session. So each payment still reserves its own,
  which is free until the first round, and a lease on the mix admits one. Its holder first finishes any
  job that a dead node began. Left open: the job that runs is that of the first payment to settle, and
  each earlier reservation has made it a quarter smaller in rho.
- **The refunds were a bug, not the estimate.** A fault run refunded 21% of MLP purchases, and I first
  took that for bias. On 61 priced offers of five families in one process, realized minus deliverable
  gain was +0.07 with a deviation of 0.86, and refitting the distillation loss gave 0.59 and 0.081 for
  the 0.6 and 0.09 in use. Terms for the mix's size or the net gain took the error on a held-out market
  from 1.09 only to 1.01, and four changes to the student gained at most 0.2 points on new rows. The
  clue was that 6% of logistic purchases were refunded too, although that model is exact. All of them
  named a seller that reissues: a model built after the reissue had lost the seller's pilots.

  | Purchases in that run | Logistic refunded | MLP refunded | Share of the MLPs' price |
  | --- | --- | --- | --- |
  | With one of the two reissuing sellers | 20% of 770 | 55% of 1,827 | 12.8% |
  | All others | 0 of 1,935 | 6% of 3,198 | 0.4% |

## The delivery queue

A fault run needed four minutes to go idle after its load. The statements showed why. Payments
settled at 11 a second and MLP models were built at 9, so 1,440 deliveries were waiting. Each node
then drained its own queue, but only the holder of the sweep's lease took work from others, and the
last 160 went at 2 a second. The queue was also first in, first out, so buyers waited for each other.

| Change | Result on the same five exchange nodes |
| --- | --- |
| None | Backlog 1,440 and growing; idle 195 s after the load |
| Every node takes over, buyers take turns, and 64 undelivered purchases refuse a buyer's next | Idle after 29 s. But the slowest 1% of MLP deliveries took over 510 s |
| Takeovers favour the oldest, and have their own turn | Idle after 43 s. **The tail did not improve**: 547 s, in a run twice as long |

The three parts of the second row were not measured apart, and the estimator changed in between. Its
tail came from the deliveries of dead nodes: a saturated node drew one a second, uniformly from 600,
and queued it last. That explanation was at best incomplete, because the third row fixed the order
and not the rate. A saturated node still takes over one delivery a second, five nodes often draw the
same ones, and the run killed a node every few seconds. Not tried: one queue, oldest first, from which
every node pulls, with no preference for its own payments.

Not built: a cache of models by task and mix. The fault workload repeats about 200 mixes, so it would
have emptied the queue there, but real buyers do not buy one model twice.

## Suspensions

A status is written to the directory, which authenticates, and then to the ledger, which moves money.
Reading that code showed two faults. A node that died between the writes left a revoked seller
payable until the operator repeated the call, although the list of parties showed it revoked. And a
delayed second write could undo a later one. One transaction over both was rejected, because the
directory does not take the ledger's lock. The ledger's write now carries the directory's version, a
sweep compares the two every 2 s, and a payment checks the directory before its payout.

## Outcome audits

An outcome pilot has about a tenth of a solo pilot's privacy budget and none of the buyer's rows, so
comparing it with the priced gain would void honest payments. It is compared with the same sellers'
solo pilots at equal effective size instead. That makes it a test of reproducibility, with a wide
margin: it catches a seller that no longer trains or trains much worse, not a subtle one. The
protection against subtle cases is that the priced model is built from stored evidence and scored
before credits unlock.

A review found three ways for a seller to skip its audit: withdraw its approval of pilots, disconnect
after the possession audit, or report an empty budget, which even overrode a stored pilot that had
fallen short. The first two no longer pass, and a stored pilot is always compared. An empty budget
before the first audit still passes. The exchange cannot tell it from a clinic that lowered its
ceiling, and a modified node can already pass by repeating its forgery.

## Whole payments

This section and the next two are single runs of commit `1b2b989` on an idle 8-core AMD EPYC virtual
machine.

`python -m benchmarks.settlement`: Zipf buyers and mixes of up to four among 16 sellers, logistic
tasks, two workers a node, closed loop. Latency runs from the request to the signed receipt, and
includes waits after `rate_limited`. CPU time covers every process, delivery included.

| Clients | Settled a second | Latency: p50, p99 | Audits for each line | Delivered a second | Core-seconds a purchase |
| --- | --- | --- | --- | --- | --- |
| 1 | 1.6 | 0.42, 2.3 s | 1.00 | 1.5 | 1.39 |
| 16 | 16.1 | 0.87, 1.5 s | 0.67 | 8.8 | 0.49 |
| 64 | 20.1 | 1.6, 7.5 s | 0.37 | 9.7 | 0.38 |

## A distant seller

`python -m benchmarks.settlement --seller-count 4 --client-counts 1`, without and with
`--round-trip-ms 80 --loss-rate 0.01`. A proxy emulates the link: its delay, TCP's throughput at that
loss (about 220 KB/s) and retransmission stalls. [scaling.md](scale-out.md#distant-sellers) has the
same conditions between separate machines.

| Link | Start-up, enrollment and all 8 solo pilots | Quote: p50, p99 | Payment: p50, p99 |
| --- | --- | --- | --- |
| Loopback | 61 s | 0.07, 0.19 s | 0.44, 0.89 s |
| 80 ms, 1% loss | 89 s | 0.07, 0.18 s | 0.66, 1.07 s |

## Loss of the paying node

`python -m benchmarks.settlement.failover`: the time from the fault to settlement by the other node,
over six faults each, with no retry by the buyer.

| Fault | Median | Longest |
| --- | --- | --- |
| Killed | 3.8 s | 3.9 s |
| Frozen | 7.2 s | 8.8 s |

## Where a purchase's time goes

With three nodes, three replicas and four sellers on three cores of a busy machine, 16 buyers of logistic models had 6.3 to 7.0 settled
and 4.4 to 5.2 delivered a second (two periods of 96 purchases). The limit was processor time, 0.5 s a purchase: 0.2 s in the replicas, 0.15 s in the
nodes' event loops, 0.07 s at the sellers and 0.06 s in workers. A popular seller is no bottleneck, because concurrent purchases share its audit. The command is
`python -m benchmarks.settlement --seller-count 4 --max-seller-rows 20000 --node-count 3 --worker-count 1 --client-counts 16 16`.
