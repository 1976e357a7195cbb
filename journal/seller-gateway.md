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
when it changes. Silence was at first counted in successful polls and monitor ticks, so that a
store outage or a frozen observer would not declare everybody dead.

The first idle cost, 4,000 sessions on 4 nodes: from 0.23 cores and 571 MiB
to 0.97 cores and 1,035 MiB. Sixty percent of a node's samples were inside the event loop's native
code (sockets and TLS), so there is little to gain in Python; a longer heartbeat interval is the
lever. Connecting all 4,000 took 95 s in that run, with one client process on a machine at more than
twice its capacity. Whether the client or the nodes set that time was not established.

## Quotes that sold a frozen seller

With 2,000 sellers on each of two nodes, 3 of 8,400 quotes named a seller that the load driver had frozen.
The logs hold only counts, so the three cannot be attributed. Two faults could each cause them:

- **Ticks are not time.** A busy event loop runs its checks late, so eight ticks took longer than 4 s. On a
  saturated node the old code omitted a frozen seller after 11.8 s, and the driver allows 10. Silence is now
  elapsed time, with a cap on one interval that keeps the tolerance of a pause.
- **Each driver froze and resumed its own host's sellers**, but checked for those of all hosts. The drivers'
  slowest last requests took 11 to 31 s, so some resumed their sellers while others still waited. A separate
  process now holds the faults for longer than any driver runs, and the check is unchanged.

The runs with 4, 8 and 16 nodes then had no such quote, nor had 1,200 searches on two nodes with 2,000
sellers each. The saturated run on two nodes was not repeated.

## Mass reconnection

libuv accepts one connection in each iteration of the loop. Handshakes lengthen the iterations, every store
call needs many of them, and so greetings time out and their sellers dial again. 4,000 sessions dialled one
node on a heavily loaded machine, one run each:

| Variant | Result |
| --- | --- |
| Repeated heartbeats not decoded; accept queue of 128 | 2,403 online after 120 s; half of the node's time in handshakes |
| Also a queue of 16, and no session tickets | 2,300 connected but 302 online after 77 s: the greetings starved |
| Accept only after a 2 ms timer has fired on time; queue of 32 (kept) | All online after 93 s |

New (`e962763`) and old (the same with the earlier gateway) then ran alternately on four shared cores. That is
two runs each, and the other load on those cores varied widely. A count is the number online after 150 s.

| | New | Old | New | Old |
| --- | ---: | ---: | ---: | ---: |
| First connection | 118 s | 3,253 | 71 s | 3,345 |
| After a restart | 3,696 | 106 s | 63 s | 1,828 |
| Frozen seller omitted after | 3.2 s | 11.8 s | 3.3 s | 4.2 s |

The old node was still reconnecting when its freeze and its idle cost were measured, so the gain of not
decoding heartbeats has no figure of its own. An idle session still costs 0.13 ms a second, mostly in
sockets, TLS and frame parsing. Dropping the two session tickets saves 0.7 ms of a handshake.

Not taken:

- **Pinning X25519** saves 2.4 ms a handshake where OpenSSL prefers P-384, but overrides the host's policy and
  would exclude newer key exchanges.
- **A limit on concurrent handshakes** lets a few idle TCP connections block every seller.
- **A longer heartbeat interval** leaves less slack before the timeout, and **a gateway process** of its own
  needs the audits and pilots to cross a process boundary. These two remain for more sellers a node.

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
