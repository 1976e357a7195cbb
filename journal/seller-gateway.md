# The seller gateway, presence and pilots across nodes

## Problem

A seller dials one of several equal nodes. Quotes on every node must know within seconds whether it
is there, and audits and multi-seller pilots must reach it from any node. Any process may die or
freeze at any point, with no privacy spent twice.

## Reaching a seller

Decided on paper; only the chosen design was built.

| Option | Why not |
| --- | --- |
| Every seller connects to every node | Sessions grow as sellers x nodes, and a clinic needs more firewall rules |
| A mailbox in the store | Two majority writes and a polling delay for each of a pilot's rounds |
| **Relay between nodes over the gateway port** | Chosen. It reuses the channel, the certificates and the port |

Training rounds are relayed as they are. Audits are relayed one level higher, as "audit this
commitment for holds up to journal position n", so that requests from all nodes meet at one place
and share a proof. Solo pilots need no relay: the seller's own node runs them.

## Presence

The first plan was one document a node with every seller's status. A clinic may approve 10,000
buyers, so one seller could push that document over the store's size limit and take its whole node
out of the market. A roster now holds only a change number for each seller, and a status is written
when it changes. Silence is counted in successful polls and monitor ticks instead of seconds, so a
store outage or a frozen observer does not declare everybody dead.

Idle cost, 4,000 sessions on 4 nodes (`python -m benchmarks.gateway`): from 0.23 cores and 571 MiB
to 0.97 cores and 1,035 MiB. Sixty percent of a node's samples were inside the event loop's native
code (sockets and TLS), so there is little to gain in Python; a longer heartbeat interval is the
lever. Connecting all 4,000 took 95 s in that run, with one client process on a machine at more than
twice its capacity. Whether the client or the nodes set that time was not established.

## What went wrong

- **Keepalive on a slow link.** At 80 ms and 1% loss, TCP carries about 220 KB/s, and an enrollment
  answer has 2 to 6 MB. Pings and heartbeats queue behind it, so a 10 s ping timeout would restart
  the upload for ever. This was found by arithmetic, before the first run. Both ends now count any
  received byte as life, and the gateway sends unsolicited pongs during an upload.
- **A node cut off from the store kept its sellers.** Their heartbeats were answered, so they never
  failed over, while the majority saw them as offline. The node now disconnects them after 10 s.
- **A seller could clear its own overdue flag** by naming another commitment in one heartbeat. The
  flag is now derived from the ledger's listing and the stored seed.
- **A popular seller could not reissue.** A reissue was refused while a seed was pending, and at one
  purchase a second a seed always is. The fault suite found it. A reissue now queues behind the
  running audit and ahead of the next.
- **Pilots hung after their last round** in 21 of 800 cases on MongoDB under heavy load. On Python
  3.11, `asyncio.wait_for` in the driver can swallow a cancellation that coincides with a reply, so
  a lease's renewal loop never ended. The fix is in the store.

## Resuming a pilot

At first the state was stored after every round, so that a takeover repeated exactly one request.
That is 40 fenced writes of up to 150 KB for each seller, and at 4,000 sellers on 37 nodes the store
limited enrollment. Three changes followed, counted here and not timed separately:

- A pilot on one seller is stored at its checkpoints and every eighth round: 7 writes instead of 40.
  Skipping the lost rounds after a crash would waste privacy that was paid for. Instead the seller's
  latest update, which already contains them, stands in for each. Only some averaging is lost.
- Sketches, manifests and results never change, so they are read without a quorum first. Every
  linearizable read is a replicated write in MongoDB, and every node reads every sketch.
- The evidence log took one entry for each compare-and-swap, with the result in the same
  transaction, so 37 nodes mostly aborted each other. The result is now written first, and a node
  appends all its waiting entries as one record, with random backoff.

A late participant is skipped while its request is outstanding. With a plain deadline, one frozen
seller would add the whole grace period to each of 32 rounds.
