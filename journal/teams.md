# Named keys, approvals, events and alerts

A team shared one key, one command could withdraw any amount, and no record named a person.

## Where keys live

| Option | Result |
| --- | --- |
| A document for each key, read at each request | One more read of the store for every quote. Not built |
| **Entries of the directory's log** | Every node already follows it, so a named key needs no further read, and a revocation is immediate |

CPU time of `authorize_key` without its one read of the log, which is unchanged (least of 9 runs of 20,000 calls, three
alternating runs on a shared machine): 2.28-2.33 µs before; 2.27-2.34 µs for a primary key and 3.25-3.35 µs for a named key with an expiry.

The cost is that a buyer can now grow the log, so a primary key has at most 1,000 keys. An undecided entry of another
key does not make a quote wait for the primary replica.

## Limits

A limit for each key alone is empty, because a key with a limit of 100 can create ten more. A payment is therefore charged to its key and to
every key above it, in the buyer's activity row, which each hold already reads and writes.

## Ways around a second key

| Attempt | Answer |
| --- | --- |
| Divide a withdrawal among parties, keys or nodes | One total of 24 hours, checked in the ledger's transaction |
| Create a key that can only transfer, and approve its request | A request belongs to the nearest key above it that can approve |
| Request a key for a colleague, and keep its secret | Such a key is created from a hash, which the approver confirms with its holder |
| Revoke the other approvers, and add one as "the first" | Revoked and expired approvers count. Only a new primary key starts again |
| Replace a funded buyer's key, and pay an accomplice's clinic | That admission needs an approval |
| Keep an approved threshold until someone has lowered it | The approval is used up even when it is not needed |
| Create keys in a loop while the stolen primary key is replaced | The creator's secret is checked again in the log's order |
| A false deposit | **Open.** It buys models, but the money leaves only through a withdrawal |
| Create the approvers before the threshold, and keep their secrets | **Open.** Only the documented procedure prevents it |

Forbidding every approval between a key and its ancestors was simpler, but then the primary key can neither request nor approve.

## Events

| Option | Result |
| --- | --- |
| A row for each party and event | 600 writes under the ledger's lock for one listing |
| Filter the journal for each reader | No write, but catching up costs the whole market's history |
| The catalogue's rows, for listings | They keep only a seller's latest change, so a slow reader loses events |
| **Statements, and small indexes in the same transaction** | Two rows for a listing, and one for a delivery |

The first version read the indexes at each poll: up to six scans at the primary for each follower and second. A follower within
2,048 entries of the head now reads a node's shared copy, checked against the head's hash, and needs no scan.

Audits are not in the ledger, and must not take its lock. Their IDs sort by the time at which they began, so a cursor over the reports
would skip a slow one. Each seller has a numbered log instead, written with the report. It costs one more round of reads for each audit.

## Alerts

The market's gauges are read at each scrape, so an unmonitored market pays nothing, and an outage gives no value instead of an old one.

The first saturation rule used `lattice_queued_jobs`. It stayed at 0 for five minutes while the node refused 95% of task uploads, because
those have their own workers. The rule now uses the waiting time of all queues.

conda-forge's Prometheus has no `promtool`, so the tests unpack Debian's (2.42). They shorten the rules' times and change nothing else.
In one run with the shipped times (`IS_ACCELERATED = False`, 22 minutes), all ten alerts fired, and the nine whose faults were repaired ended.

## Found on the way

The budget for uploads and the share of connections were keyed by the caller's identity, which would have given each key its own. They use its owner.
A refused payment is stored for a suspended buyer; a key without `pay` could have used that to block an idempotency key.
Sixteen threads of one SDK client that read `.npz` files hit a `SystemError` in Python 3.11.7's `ast` once in four minutes. Headers are now parsed under a lock.
