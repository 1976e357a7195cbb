# The SDK's retries, the local cluster and the console

## What an SDK error may claim

Problem: a payment is retried across nodes, and the last attempt's error says nothing about the
earlier ones. If attempt 1 loses its response and attempt 2 is refused a connection, "unavailable"
would tell the buyer that no money moved.

Choice: the transport remembers whether any attempt may have reached a handler. For the three routes
that move funds, the final error then becomes `outcome_unknown`, unless it came from the ledger,
whose refusals are final for a key. A 401 or 429 after a lost response counts as unknown too.

Node choice, in the order tried:

1. Stay with one random node until it fails. Every node then prepares and caches every task.
2. Rendezvous hashing on the task ID. A hot task then loads a single node.
3. Rendezvous hashing that spills to the next node above a few outstanding requests. Kept;
   [scale-out](scale-out.md) has the choice of that number.

A paused node keeps its connections open, and one short timeout would also cut off a slow first
quote. Tried:

1. 20 s while another node is untried, and the full timeout at the last. With one of two nodes
   paused, a search and a payment took 21.4 s, against 0.4 to 1.1 s without a fault. A request that
   needed more than 20 s was also repeated on every node.
2. The attempt runs in a thread, and the caller probes `/health` while it waits. Kept: failover
   takes the probe interval plus the probe timeout, and a slow request stays on its node.

A probe before each request was rejected: it misses a node that pauses during the request. Uploads
get only such a probe, because a large one can delay its own probes.

## Changes that apply late

Problem: a paused node still executes an abandoned request when it resumes. The SDK's changes to
parties and settings carried a precondition, but the console's forms and audit reviews did not.

| Option | Outcome |
| --- | --- |
| Never abandon such a request early | The first version. It only moved the problem to the full timeout |
| Send reviews through the directory's log | Rejected: the report is another document, so a node could pause between the two writes |
| The first review wins | Rejected: an operator must be able to reinstate after upholding |
| A form carries the version that its page showed, and a review the report's `review_count` | Kept. The review is one conditional write |

A late reinstatement could also have cleared a failure that came after the decision. It now clears
only the reviewed failure and earlier ones.

## Knowing which processes belong to a cluster

Problem: `cluster down` must end orphans of a killed process, and must not signal a process that
reuses a PID. Each process leads a session and works in its own directory. The session finds
descendants after the leader has died, and the working directory proves identity. Start times were
rejected because they shift with the system clock, and say nothing about orphans.

Wrong guess: that `with LocalCluster(...)` was enough for tests. The first test run that hit its
timeout left four clusters running, because SIGTERM runs no `__exit__`. A watchdog now waits on a
pipe from the owner and runs `cluster down` when it closes, which also covers SIGKILL.

Ports come from below the ephemeral range, or an outgoing connection could take one while its
server restarts. Servers bind seconds after the choice, so the chooser holds the UDP port of the
same number to exclude concurrent clusters.

`up` first returned as soon as the replica set had a primary. A second fault right after it would
then have found the restarted replica still catching up, so it now waits for all three to vote.

## A market for system tests

The first tests used a synthetic family with similar sellers. Privacy noise is never seeded, and one
test in 59 failed because a seller's Shapley value came out at zero and it was not sold. In the
second market each seller held only a site of its own. An MLP then gained only 1.7 to 2.1 points
from a single seller, and with two sellers in the market nothing was sold. In the third, which the
tests use, each seller also holds the buyer's site: a single seller gains 18 to 19 points and a pair
30, for both models.

## Input as users pass it

About 100 forms of input and arguments went through the SDK, and 118 variants of two CSV files through
the reader. Four were misread without a message: the same named columns in another order, a data
frame of features with its numbered columns sorted as text, points as thousands separators between
semicolons, and a NaN budget, which JSON encodes as null and so as no budget. `numpy.savetxt` labels,
gzip and vectors in one cell were refused.

The first fix compared only a task's two tables, so two tables that shared a wrong order, and every
clinic's file, were still read by position. Options:

| Option | Outcome |
| --- | --- |
| Compare column means with the reference set's | Not built: a shifted site would look permuted |
| Send the names with each upload | Not built: one table in two orders would be two tasks |
| The schema keeps the reference set's names, and the reader aligns to them | Kept |

If the schema has no names, named columns are refused: any order would be a guess. Columns that differ
in one number need no names. The earlier pattern missed a digit in the prefix, so `resnet50_10` sorted
before `resnet50_2`.

A second pass of 253 variants, over CSV, TOML and a saved quote, found that the encoding detector
ranked Windows-1252 above valid UTF-8 on a short file. Encodings are now tried in a fixed order.
Skipping a spreadsheet's row that starts with `Total` was a mistake, reverted within the hour: it also
dropped every row of a class of that name. Such a row is refused through its label.

## Wide inputs

The interface benchmark had timed only MLP tasks. A logistic task of 6,144 features exceeded the 120 s
request timeout, because the solver's preconditioner decomposed the whole curvature matrix.

| Change, by itself | Before | After |
| --- | --- | --- |
| Above 1,024 features, whiten only 256 leading directions. One fit of 500 and of 2,500 rows | 67 and 61 CPU-s | 1.9 and 2.4, with an objective below scikit-learn's |
| Classify a CSV column by its first value. 23 MB, three alternating runs | 2.5, 2.2, 2.2 CPU-s | 1.5, 2.1, 1.7 |
| CSV blocks of 16 MiB instead of 4. 138 MB, two runs | 4.6, 5.7 CPU-s | 3.8, 3.8, for 110 MiB more. Not kept |

Those fits stopped early on other data, so the gradient tolerance of a wide fit is now ten times
smaller, which doubles its time.

The SDK polled a delivery with exponential backoff, and so noticed it up to 2 s late. It now waits a
tenth of the time that has passed.

## Hung tests

A test of the exchange's market services hung twice and left no name. It did not hang again in 14
runs of those tests, two of them with 8 workers on 2 cores. One possible cause is closed: an exception in a `finally` block replaced a
cancellation, and a periodic loop then ran for ever. That path was instrumented and never ran, so the
cause remains unknown. pytest's own timer now reports a hang. It needed two additions: pytest cancels
it after a failure, and pytest-xdist gave the hung test to each replacement worker.

## The test suite on two cores

One worker took 30 minutes and used 29 of the 60 CPU-minutes. Three workers with the slowest files
first were worse: 18% of the tests in 18 minutes, and a store timeout. An idle cluster with three
replicas uses 63% of a core, so overlapping fault tests lengthen each other and then use more CPU.
With Linux autogrouping, each cluster process also gets as large a share as all of pytest. Kept: two
workers, one of which runs every test that starts MongoDB: 25 minutes, for a suite that had grown from
1,113 to 1,476 tests and from 29 to 36 CPU-minutes. The fault runs take 14 of them on that worker.

A later profile of 1,540 tests found 33 CPU-minutes: 31% in fault runs, whose workload must stay, and
about 10% in scikit-learn's ground truth. Flushing subnormal numbers saved only 11% of one such MLP fit,
and was not kept. Small savings were kept: compiling the sources at set-up (2.3 to 1.8 CPU-s to import
a node, where bytecode is not cached), and running configuration commands in the test's process. The
suite of 1,684 tests then took 22 minutes on 2 cores of a busy machine: little has changed.

## The demo's ground truth

With 8 BLAS threads on a saturated machine, the demo's logistic regression on 330,000 rows had used
20 CPU-minutes without finishing. With one thread it takes 16 CPU-seconds, so the demo uses one.

## Console

Server-rendered pages with no scripts, whose handlers call the API's own handlers. A separate
single-page application would need a build step, and a separate data path would need its own access
checks. Sessions are in the store, because a signed cookie cannot be ended by signing out.

With all 400 sellers on one page, the operator's list answered in 139 ms but took a median of 332 ms
to load, because the browser laid out 400 forms. With 100 a page it takes 124 ms. The machine's load
also fell between the two runs, which by itself gave about 1.7 times on the other pages.

## A stall at 400 sellers

The first start of 400 sellers never finished: 10 or more listed sellers never became ready, and `up` gave up after
900 s without progress. The load benchmark met the same stall, and traced it to a cancellation that
the MongoDB driver swallowed. No test with 2 or 3 sellers had shown it.

## Load times of the console

`python -m benchmarks.interfaces.console --concurrent-enrollments 10` starts 400 seller processes,
60 buyers, one node and three replicas, stores 100,000 payments, and loads each page 15 times in
headless Chromium over loopback. Times are in milliseconds, on a 32-core AMD EPYC machine that other
work kept at a load of 25 to 50.

| Page | Median response | Median load | Slowest load |
| --- | --- | --- | --- |
| Buyer: overview | 31 | 60 | 66 |
| Buyer: task, with all 400 sellers | 46 | 199 | 220 |
| Buyer: quote | 32 | 58 | 150 |
| Buyer: payment | 34 | 59 | 93 |
| Buyer: statement | 20 | 46 | 58 |
| Clinic: overview | 27 | 49 | 59 |
| Operator: cluster | 64 | 90 | 97 |
| Operator: sellers, 100 a page | 65 | 124 | 139 |
| Operator: audits | 13 | 34 | 48 |
| Operator: ledger | 25 | 49 | 263 |
| Operator: actions | 14 | 39 | 56 |

In that benchmark, 400 sellers of 2,000 to 4,000 rows start in 126 s and stop in 4 s.
`scripts/demo` takes 146 s on 2 cores, after 106 s of installation and compilation.
