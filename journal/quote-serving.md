# Serving quotes from any node

## Problem

A quote must name commitments that were current during the request, obey a revocation made a moment
ago on another node, and never wait for a seller. The valuation needs about 0.35 MB of derived data for
each seller and 1.5 MB for each task, and must not fetch them for each request.

## Decisions

| Question | Choice | Rejected, and why (on paper unless a number is given) |
| --- | --- | --- |
| Is this key or commitment current? | Each node replays numbered logs. One empty linearizable scan proves that its copy is current, and concurrent requests share a scan that starts after they arrive | A cache with a lifetime answers wrongly for that long, and keeps answering on a minority side |
| Where do profiles live? | One file each, pickle protocol 5 with out-of-band buffers, mapped by all workers and deleted with the node's last reference | One file for the market rewrites every profile after each change. joblib maps each array separately, and Python 3.11 holds a descriptor for each mapping |
| Do nodes agree? | The list of commitments behind the prior is in the store | A prior fitted on whatever a node has seen gives a different price on each node |
| Who runs next? | A payment's proof check, then bursts in order of arrival, then the buyer with the least worker time: see `overload.md`. A job prefers an idle worker that has its task, and never waits for one | First come, first served lets one flood delay everyone. Strict affinity caps a hot task at one core. Waiting 0.1 s for affinity was used until workers shared their results |
| How many long jobs? | Task preparation and background work take half of the workers while quotes arrive, and otherwise all but one. One of each kind may always run | Without a limit on uploads, one buyer's wide tasks can hold every worker for a minute. A second pool costs 120 MB a process |
| Where do intermediate results live? | Two ring buffers in memory that a node's workers share, with a checksum on each entry and no lock | A cache in each worker: see `throughput.md`. Files would put over 100 MB/s of write-back beside the store's journal. A lock blocks every worker while its holder is descheduled. In one ring, 100 to 300 KB arrays worth 2 to 5 ms would evict 13 KB estimates worth 10 to 260 ms |
| Which node? | The client uses rendezvous hashing, and moves by the nodes' reported delays: see `client-routing.md` | Plain hashing: among 600 Zipf buyers the busiest sends 14% of the load, and one of 37 nodes can serve 2.7% |
| How long is a task kept? | 30 days, or permanently once a payment is confirmed. Each version has its own copy of the rows | Renewal on use is a store write on the quote path. With one copy, a concurrent upload could put an expiry back on a sold task |

## What failed

- **Admission by estimated delay alone.** At twice the capacity the limit was 5 s, and admitted
  requests had a p99 of 34 s. The estimate counts the jobs that are queued, but light buyers who arrive
  later go first. A job is now also refused once it has waited for the limit, unless it is its buyer's only one.
- **Transfers in the directory's log.** Each entry is a compare-and-swap on the next number, which
  reached 56 entries a second from 37 nodes. In the fault suite, retried deposits queued 1,300 deep in
  front of a suspension. They change no directory state, so they now have their own keys.
- **A lost cancellation.** With 400 sellers on MongoDB, 21 never became ready, and nothing was logged.
  PyMongo reads through `asyncio.wait_for`, which on Python 3.11 drops a cancellation that coincides with
  the reply, so a lease was renewed for ever. The store now delivers such cancellations. Clusters of a
  dozen sellers had not shown it.
- **A timeout that discarded its work.** An MLP baseline on 6,144 input features took about 100 s of the
  120 s allowed on a busy machine, and each retry started again. Creation now outlives its request.
- **200 tasks a day.** 199 crafted tasks extracted more gain than a purchase gives. The default is 20.
- **Litestar's defaults.** It decodes a body into untyped objects before it checks a length, and accepts
  `"2"` for an integer, so the request class decodes straight into the route's type. With the OpenAPI
  router under `/v1`, unknown routes answered with an HTML page.
