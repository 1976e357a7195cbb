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
and the operator's changes get only such a probe. A large upload can delay its own probes, and a
paused node still executes an abandoned request when it resumes, which could undo a later
suspension.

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
gzip and vectors in one cell were refused. Numbered columns are now sorted everywhere; other
differing orders are refused, because nothing says which order is the encoder's. A schema has no
column names, so two tables that share a wrong order still pass.

## The test suite on two cores

One worker took 30 minutes and used 29 of the 60 CPU-minutes. Three workers with the slowest files
first were worse: 18% of the tests in 18 minutes, and a store timeout. An idle cluster with three
replicas uses 63% of a core, so overlapping fault tests lengthen each other and then use more CPU.
With Linux autogrouping, each cluster process also gets as large a share as all of pytest. Kept: two
workers, one of which runs every test that starts MongoDB: 25 minutes, for a suite that had grown from
1,113 to 1,476 tests and from 29 to 36 CPU-minutes. The fault runs take 14 of them on that worker.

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
