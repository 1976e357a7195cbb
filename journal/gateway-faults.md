# Sellers that stay reachable through a node's faults

## Problem

Three faults of an exchange node were charged to its sellers.

- After 10 s without the store, a gateway closed every connection. When the store returned, 170 of 172 waiting
  quotes found no seller.
- A silent node's sellers were offline after 4 s, but needed 6 to 8 s to notice and fail over.
- A node that could not reach its peers voided 14 of 154 payments as `audit_timeout`.

## Options

The options were compared on paper. Only the chosen ones were built, each with a test in
`tests/exchange/market/test_seller_connections.py`.

| Question | Option | Verdict |
| --- | --- | --- |
| Is this gateway or the store at fault? | Ask the peers | An isolated node reaches no peer either |
| | Never disconnect | An isolated node's sellers are lost until it heals |
| | **The seller dials another gateway while it stays connected** | Only the seller can see both. A gateway refuses after 3.5 s without a write and advises a move after 5.5 s, so an outage of the store moves nobody |
| What does a node's silence say about its sellers? | They are offline | Omits running sellers in every failover |
| | **Nothing, for three timeouts** | A seller that froze with its node is quoted for 8 s longer. Its audit still gates the payment |
| How is an unreachable peer asked? | Another node drives the payment | Fails when one payment has sellers on both sides |
| | Through a third node | Fails when a node is cut from all peers |
| | **Through the store** | Works whenever the payment itself can. The roster announces a request, so an intact network gains no polling |

## Two nodes with one key

The newest connection used to win, so a copy could override the original's `pause` or `approve`. Refusing the
newcomer is no better: if the copy connects first, the original's decisions never arrive. Both therefore stay
connected, and their policies are intersected. A random ID of the process tells a second node from a failover. A
restart also changes that ID, so the report waits until the old connection must have timed out.

The intersection alone would end when the original stops. The remaining node is therefore made to greet again,
which shows it the stored count of decisions. It then pauses itself, and a node that has paused itself approves no
buyer, because its list may be the one that was lost.

## Pacing without patching the library

The paced listener replaced `Server.create_server` of websockets, which is not public and differs in 17.0. The
library now listens on plain TCP, and its `create_connection` hook hands the socket to a queue. The
excess waits in a bounded queue instead of in SYN retransmissions. That costs a descriptor each, and lets the
oldest unauthenticated connection be evicted.

My first version paused the transport and called `loop.start_tls`. Every test passed on asyncio's loop. uvloop
ignores a pause in `connection_made`, so it consumed any ClientHello that had already arrived, and that seller waited
5 s for its timeout. A fault rehearsal found it as one wrongly omitted seller. The same run showed that a restarted
node's empty roster ended its sellers' time to fail over, so each process now has its own roster.

## Healthy sellers that were still omitted

A campaign on separate machines found 403 such calls. We had expected slow failover. The times of the calls
showed that all of them came *after* the fault had healed.

| Fault; calls | Cause | Change |
| --- | --- | --- |
| A site lost; 13 | The returning node answered before it had read the feed, and had counted its own partition as its sellers' silence | A node confirms the feed on a majority if its last confirmation is 2 s old. Silence and closed connections count only 15 s after the node's own outage, unless the seller is heard first |
| No majority for 25 s; 26 | A seller moved to the first gateway that recovered, and the greeting outlasted the 3 s for which the old one kept it | The old gateway keeps it until the new one reports it |
| The same; 325 | The audit's deadline passed while no node could record the verdict | An outage restarts the deadline |
| A seller's disk full for 6 s; 39 | The seller could not log its reply and dropped it, so the gateway waited for its 20 s timeout | The reply is repeated. A temporary refusal withholds a seller only after the deadline |

Refusing every quote that involves a seller of unknown state was rejected: with 5% of the sellers absent, each
election would refuse all searches. Only a node that has no report at all refuses, after a start of the whole
exchange, until sellers stop arriving. A node's silence now counts for five timeouts instead of three, because a
seller may dial several nodes of a lost site, 1.5 s apart.

The next trial still had about 450 such calls. A node was killed while the primary was saturated, and the greetings
of its sellers, which read from the primary, outlasted its roster. A greeting now reads from two replicas, and the
new gateway reports the seller's previous presence from the handshake on.
