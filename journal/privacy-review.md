# Review of the proofs and of everything that a seller releases

The review was made by a model that did not write the code. It is not an outside review. Figures are
from a shared 32-core AMD EPYC machine with a load average of 30 to 80.

## Method

- Every file of `audit/` was read against the protocol's design: each length check, the order of the
  transcript, the three claimed sums, and the bounds that keep float products exact.
- Each message that a node sends was traced back to its charge. So were its refusals, its log, its
  timing and each value that the exchange chooses: schema, seed, weights, input map and checkpoint.
- The gateway, `exchange/training`, the API, the console and the metrics were read for data that
  crosses roles.
- Nine of the fixes were reverted one at a time, and the new test failed each time.

## The proofs

No fault of soundness or of zero knowledge was found. The differences from the design are those in
[audit-protocol.md](audit-protocol.md). Two statements in the docs were too strong: the commitments
were called perfectly hiding, and said to survive a break of BLAKE3, but their blinding factors come
from keyed BLAKE3.

## Releases that exceeded their charge

| Fault | Evidence | Fix |
| --- | --- | --- |
| Ingestion projected a block with one BLAS product, under a transform that the exchange chooses | With a mean of 1e8 that the projection cancels, removing one of 1,000 records changed up to 172 other rows, and moved their sum by 7.7 times the norm bound at width 64 and 10.3 times at 1,024. That is up to 100 times the charged rho | Exact integer products in `seller/records/projection.py` |
| A round's duration depended on the values and on the table's size, and rounds with a huge noise multiplier are almost free | Weights scaled by 1e-20 made a step 7.8% slower (median of 300, in random order). The exchange can arrange that for one record only | Subnormals are flushed: 0.1% faster, which is noise. Units are padded to a public count |
| A backup from the middle of a session let a dishonest exchange run paid rounds again, even with `checkpoint_file`. By default there was no such file, so it could also return all spent budget | Test | The file is on by default, and counts answered rounds |
| A round that waited for the lock could be released before its session's checkpoint was stored | Reading | The confirmation comes after the computation |
| A restore brought back erased records, and the node then enrolled them by itself | Test | The file counts decisions, and the node pauses |
| A lost batch that was added again as two files gave the second a new budget | Test | Later batches inherit the lost spending |
| An unknown commitment ID in `Welcome` made a retired clinic enroll again | Test | Only a node that was listed or enrolling does so |
| The checkpoint left out an empty batch, which disclosed that it was empty | Test | Only a batch that is erased as a whole is left out |
| A node without records accepted any number of schemas, and each shows whether `initial_data_file` has a label that it lacks | Reading | One schema for ever |
| Only a round's final parameters were rounded, so later steps could magnify the low bits of earlier ones | Reading | Each step's noisy sum is rounded. The rule against a large weight decay was then unnecessary |

The first fault is the one that an earlier review fixed in the network's forward pass. That fix
covered the instance, and not the other product on records.

### Options for the projection

| Option | Outcome |
| --- | --- |
| One matrix-vector product for each record, as in the network | Reads all weights for each record: 6 MB at width 6,144. Not built |
| Plain float64 | No changed row at a mean of 1e8 in the one case tried, but the exchange can choose 1e16 |
| Refuse an ill-conditioned transform | Needs a threshold, and still leaves rare changes of one unit. Not built |
| Round both operands to 20 to 26 bits, so that float64 is exact | Chosen. Under 0.1% of entries differ from the float result, each by 1. Adding 2,000,000 NPZ rows took 9.3 s against 7.4 s (single runs, at different loads) |

### Options for timing

| Option | Outcome |
| --- | --- |
| Release on a schedule that doubles when it is missed | The exchange can tune a round to the boundary, and a busy machine stays slow for good. Not built |
| Add Gaussian noise to the time, as one more coordinate of the mechanism | It has a proof, but needs a bound on one record's time, and adds an estimated 70 ms to a round at a noise multiplier of 2. Not built |
| Pad every batch to its largest likely size | An estimated 10 to 20% more work. Not built |
| Pad the population, and sample the padding like records | Chosen: 425 more units for one batch, or 2% of the smallest full-size seller |

With the per-step rounding and a float64 sum, a row's step went from 1.89 to 1.95 µs for the MLP, and
from 0.67 to 0.80 µs for logistic regression (medians of seven alternating runs).

### Options for a restore during a session

Ending all sessions at every start needs no trust, but a crash would then forfeit a pilot that took
most of the lifetime budget. Deriving the noise from a stored key does not help, because the exchange
can send other parameters the second time. A checkpoint at the exchange for each round trusts the party
that it defends against, and adds a replicated write to each round.

## Reserving budget at the hold

Opening a session used to charge it, so a hold that was later voided would have spent a seller's
training budget for nothing. A refund cannot be combined with checkpoints that merge by maximum. So a
reservation is a separate document that is in no checkpoint, and the first update charges it.

## The gateway and keys

- Heartbeats, replies that nobody had asked for, and pings bypassed the rate limit, at up to 33 MiB a
  frame. Dropping excess frames would still decrypt them, so the gateway now stops reading instead.
- A policy could name 10,000 buyers of 200 characters, and every node read each change of it. The
  limits are now 2,000 and 64.
- A re-admitted seller's old key worked until the new token was redeemed. Worse, `join` sent the same
  key again, so a stolen key was never replaced.
- With 4,000 sellers on two nodes, a mass reconnection never ended: the accept queue of 4,096 held
  only connections that were past the seller's 5 s timeout, and 374 sellers were back after 100 s. With
  a queue of 128 all returned. A seller also reset its backoff after such a timeout.
- Sellers could read the operator's note on a failed audit.
- A purchase's training job was run without being submitted, so it got no input map and no warm start.

No route, page, error or metric gave a sketch, a pilot model or a buyer's data to another role.

## Libraries

| Library | Assumption | Result |
| --- | --- | --- |
| websockets 17.4 | A node dials only `gateway_urls` | False: `connect` follows redirects to any `wss` host. Now refused |
| | `max_queue` bounds what a client can cost | False for pings, which are answered without backpressure. Now limited |
| | The size limit can be raised after the handshake, and covers a fragmented message | True |
| coincurve 21 | The version is pinned, since its private binding is used | It was `>=21`. Now pinned |
| | A failed operation leaves a zero point | True, and tested |
| OpenDP 0.16 | `make_gaussian` on `i64` is the discrete Gaussian of the given scale, for any length | The variance matches at the largest scale in use, and an empty vector works |
| SQLite 3.40 | Three processes can share a WAL database | Before 3.51.3 a checkpoint that races with a commit can lose writes, here the accountant's. Writers now hold a file lock |

## CPU time of sellers

A load run showed 20 core-milliseconds a quote for 400 sellers, or 2.5 cores. Idling is 0.5 cores of
that. The figure also counts the workers that served that run's 71 payments: a process start for each
audit, and the training of outcome audits and jobs. That run did not record the two parts separately.

| Change | Before | After | Method |
| --- | --- | --- | --- |
| Heartbeat, ping and silence timers share one wake-up | 0.126, 0.119, 0.119% of a core | 0.089, 0.081, 0.081% | `python -m benchmarks.seller.idle`, alternating |
| A worker loads OpenDP only for a sketch | 0.33 s a start | 0.28 s | Median of 21, alternating |

Having the gateway send pings, and the seller only changes, would save one more wake-up. It was not
built, because on a slow link the pings wait behind a round's download, and the seller would be
reported unresponsive.

## A second review

Another model that had not written the code read `audit/` and every release again. It found no
unchecked length and no value missing from a transcript. Each fix below was reverted, and its test
failed. The [duplicate verdict](duplicate-verdict.md) and the
[restore of a machine](privacy-accounting.md#a-restored-machine) have their own entries.

| Fault | Evidence | Fix |
| --- | --- | --- |
| Weight decay could grow the weights within a round until one chosen record's gradient overflowed, which takes a slower branch | That record made a round 11 to 16% slower, and 0 to 2% faster after the fix (three alternating runs, medians of 100 rounds each) | The parameters are clamped to the accepted range before each step |
| A worker in a reverted virtual machine could reuse a possession mask for a new challenge, or a round's noise. The first reveals features, and no checkpoint would notice it | Test, with generators that repeat | A BLAKE3 stream of a fresh key and the request. A normal value takes 4.6 to 5.3 ns, against 5.3 to 5.5 with OpenSSL |
| A join token never expired, and its key could use it to get new certificates for ever | Reading | Seven days, for the bound key too |
| A slow seller held a pilot slot for up to 240 timeouts in each round | Test | The slot is released after 30 s, and a job has a deadline |

### Options for slow sellers

| Option | Outcome |
| --- | --- |
| End a slow pilot early | The seller has paid for all of its rounds, so only the distant deadline does this |
| A slot for each round | All waiting pilots would interleave, and keep every seller's worker in memory. Not built |
| A limit for each seller | A job on several sellers would hold the healthy sellers' shares while it waits. Not built |
| Release the slot after a fixed time, and continue | Chosen. Slow work can exceed the slot count, by at most that count every 30 s |

## A third review: mixtures, stored counts and later batches

A model that had not written the code derived each sensitivity of the mixture and the stored counts
again. All agree with `docs/internals/privacy-mechanisms.md`. The new pilot budgets change only what the exchange asks
for, and the node charges what it is sent. Each test below failed before its fix.

| Fault | Evidence | Fix |
| --- | --- | --- |
| The exchange's schema set the mixture's residual scale without a bound. With three column scales multiplied by 1e-37, only records above a chosen magnitude overflow float32 | One such record put NaNs in the centers, at the least rho. So did a row of weight 0, and padding rows can be uncommitted records | The scales are clamped to [1e-4, 1e4]. Refusing a result with a NaN would have leaked the same bit |
| The rows of each unit came from the stored counts that the exchange returns with the listing | A forged count gave patients of 2 records 1,024 rows, which multiplies their part in a round's duration, and the node's memory | Only the node's own counts are read |
| A mixture skipped the rows of its omitted classes, so its work depended on their exact number | 8,995 rows instead of 9,000. The time was not measured | They have weight 0 |

`tests/seller/test_neighboring_tables.py` replays one run's noisy values on a store without one
patient, who has 180 extreme records in three batches, and adds the cost of each statistic. It was
0.95 to 0.98 of the first batch's charge under three schemas, and 0.47 to 0.62 under a fourth.
In training, that patient moves a step by the first batch's weight times the clip norm, with a
later batch and an unsketched class. Concurrent mixture requests, and a restore under an exchange
that hides its checkpoint, stayed within the budget.

The membership benchmark had been failing with a `ValueError` since training rows got record counts.
It now also scores the mixture. In a first run the separations were 0.22 for the label shifts
(limit 0.25), 0.17 for the covariance (0.19) and 0.11 for the centers (0.29), whose starting values
are not released. With equal weights a second run gave 0.21, and 0.83 for all releases. The centers
then got a weight of 0.25, and `docs/measurements/cheating.md` has a third run: the same tables, with new noise.
Label counts gave 0.20 and 0.23, each ± 0.03, against a limit of 0.19.

A simulated quote has a fixed seed and the fast estimate's rounding, which a test now asserts.

### Changed tests

| Test | Finding |
| --- | --- |
| A delivered linear model's distance to the pilot | Weaker for one draw (0.1% instead of 1%), but the median is unchanged: 5.5% on 40 seeds before the new budgets (least 1.5%), and 5.6% on 39 after (least 0.6%, two under 1%). A buyer's models have always spanned a linear pilot to a few percent |
| An outcome pilot's work | As strict: both bounds are 2.1 epochs. The same commit raised a large MLP's allowance from 1.5 to 2.5 points a halving without a test. It now has one |
| Stored counts change no price | It passed when the cap was made to read the counts, because another bound set its price. It now compares the cap's inputs, and fails under that change |

## Left open

- The duration of a mixture's attempt depends on its noisy values, and one charge covers four attempts.
- What many simulated quotes together reveal of a mixture was not measured.
- A restore of the whole machine relies on the exchange's checkpoint, unless `checkpoint_file` is
  elsewhere.
- An erasure is visible when it matches a record. Retiring the commitment after every `erase` would
  hide that, but a mistyped patient ID would then cost half of the remaining sketch budget.
- Floating-point training has no proof, and nothing is constant-time in the strict sense.
- No one outside the project has reviewed any of this.
