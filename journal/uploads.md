# Uploading and preparing a task

## Problem

A task was one float32 request of at most 256 MiB. Each task sent and stored its rows again, and the node stored them only after
training, one chunk at a time. Preparation got at most half of the workers and was never preempted, so one large task delayed
another buyer's from 2.5 to 55 s.

All times below are from two cores of a shared machine at a load average of 30 to 90. The whole cluster ran on them, so they
show saved work, and little of what now runs in parallel.

## Decisions

| Question | Choice | Rejected, on paper unless a number is given |
| --- | --- | --- |
| What is stored once? | Chunks of 2 MiB, by buyer and hash. Labels stay in the request | A whole set by one hash cannot resume. Sharing between buyers reveals who has which rows |
| Where do chunks wait? | In the node's files, with writes to the store behind the response | Only on the node: simplest, but a load balancer scatters them. Waiting for the store puts replication before training |
| When are they deleted? | By the store's expiry, which a compare-and-swap only ever extends | Reference counts make a sale free, but a count that a restore rolls back deletes a confirmed task's rows. So a sale rewrites each chunk once, and an unused one stays for 31 days, within the buyer's limit |
| What is a task's ID? | Still the hash of the inline float32 request, computed as a stream | Hashing the chunks' hashes saves 0.08 s in the client and as much in a worker, but a lost sold task of an earlier release could not be uploaded again |
| What do workers decode? | float32, from the chunks' files | float16 halves their memory, but NumPy's column maxima alone took 0.115 s on it, against 0.028 s for the conversion |
| Who runs the jobs? | Separate processes at the valuations' priority, and at the lowest for a large task | See below |

Training starts at once. The ID, the quota, the overlap check and the store's writes run beside it, and a refusal kills it. That decodes
the rows three times, but leaves three round trips to the store after training instead of ten or more. Networks are published afterwards.

## Gains

`python -m benchmarks.interfaces.first_answer DIR --rows 20000 --interfaces sdk --models logistic_regression --repeats 3 --no-probes`
ran with the same solver on both sides, but not alternately. CPU times include idle load: 0.05, 0.35 and 0.05 s a second.

| 20,000 by 768, float16 | First answer, s | Node, CPU s | Replicas | Archiver | Workers |
| --- | --- | --- | --- | --- | --- |
| Before | 7.5, 7.4, 7.4 | 1.4 | 6.5-7.4 | 0.6-0.7 | 3.0-3.3 |
| After | 4.5, 4.1, 4.6 | 0.6 | 2.8-3.5 | 0.3-0.5 | 3.3-3.6 |

float16, the chunks and the overlap with training were measured only together.

**Separate processes.** A pool of three workers ran busy loops at 80% of two cores for 15 s, half of them as new tasks, at a tenth of
their real lengths. Both versions ran alternately on three seeds:

| Preparation runs in | First answer: median, s | Worst | Quotes' p99, s |
| --- | --- | --- | --- |
| Half of the pool | 2.0, 3.1, 3.0 | 3.8, 4.1, 5.3 | 0.38, 0.21, 0.14 |
| **Separate processes** | 1.3, 1.1, 1.0 | 2.0, 1.9, 2.4 | 0.64, 0.29, 0.32 |

Quotes pay for it. We kept equal priorities because a first answer has less slack than a quote, and tried no other value.
Half of three workers is one, which overstates the gain for a large node.

**Not timed by themselves:** the archiver writes eight large values at a time, the event loop no longer frees large files' pages or
collects garbage after accepted chunks, and the projections use smaller blocks.

## What remains

The target for all but training was well under 1 core-second. It is about 2:

| 20,000 by 768 | CPU s | Of which |
| --- | --- | --- |
| Client | 0.3 | Hashes and conversion 0.11, sending 0.08 |
| Node | 0.3 | Files, hashes, and TLS in both directions |
| ID and overlap check | 0.3 | The check 0.19 |
| Three replicas | 0.7 for the chunks alone, 1.4 for a whole first answer | Not profiled |
| Archiver | 0.13 | |

The replicas are the next bottleneck. At 3.5 tasks a second they take about 55 MB/s each, and their default oplog then holds 18 s.
Chunks belong in a replicated object store, or in `buyer_stores`. While 150 MB were uploaded at full speed, the slowest deposit took 2.2 s
instead of 0.3, and the slowest `/health` 0.14 s, in one run under a profiler and before the archiver's change.

## Large tasks

One run each, on SQLite with one seller. The idle node and its workers had 1.1 GiB of private memory. The second row used idle cores
of the whole machine.

| First answer, s | SDK, logistic | Command line, MLP | Console, logistic | Peak private memory, GiB | Slowest `/health`; deposit, s |
| --- | --- | --- | --- | --- | --- |
| 200,000 by 2,048 | 48 | 65 | 50 | 6.4 | 0.09; 0.22 |
| 50,000 by 6,144 | 54 | 60 | 53 | 5.4 | 0.12; 0.11 |

Only the SDK's run stored chunks, since all three used one file. The second row's logistic tasks had `l2_penalty` 300 and 1,000.
With 1, the baseline followed scikit-learn's unpreconditioned path, and we stopped it after 915 iterations and 313 core-seconds. That path is now bounded.

The SDK of 0.3.0 against this exchange, and this SDK against an exchange of 0.3.0, gave the same task ID.
