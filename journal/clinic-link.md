# Large messages on a clinic's link

**Problem.** Each message was one WebSocket frame. At 2 Mbit/s a mixture of 1.8 MB took 7 s, the heartbeats waited behind it, and after 4 s the gateway called the seller unresponsive and cancelled
the request. The next heartbeat started it again, for ever. A reset lost the whole upload, and an audit waited behind it.

## Options

| Option | Verdict |
| --- | --- |
| Count any arriving byte as a heartbeat | It ends the loop, but a policy change or an audit still waits for a minute at 256 kbit/s, and a reset restarts the upload. Not built |
| WebSocket fragments | Only control frames may interrupt a fragmented message (RFC 6455, section 5.4). Not built |
| A second connection, with HTTP ranges | Both connections share the link's one queue, which TCP fills. It also doubles the handshakes, the proxy settings and the paths out of a clinic. Not built |
| The receiver asks for each piece | Every training round pays one more round trip in each direction. Not built |
| **The sender pushes three acknowledged pieces at a time** | Chosen. On a fast link the piece size soon exceeds a round's message, which is then one frame as before |

The piece size is scaled so that an acknowledgement takes half a second longer than the quickest one. On a simulated link with an unbounded queue, the link stays over 95% busy and a short request
returns within 2 s, at 256 kbit/s and at 2 Mbit/s (`tests/protocol/test_pieces.py`).

## Measured

`python -m benchmarks.gateway.slow_link`: a real clinic of 20,000 rows, 768 features and 8 classes, 256 kbit/s, 300 ms, and a reset every 45 s. One run of each, on a busy machine.

| Version | Listed | Evidence complete | Payments meanwhile |
| --- | --- | --- | --- |
| Pieces alone | 64 s | Not after 7 minutes: 47 updates for the MLP's 17 rounds | Not recorded |
| Pieces, and a pilot's state stored every 2 s | 64 s | 336 s, after 7 resets | 35 of 35 settled: median 1.8 s, slowest 6.4 s. One quote was refused |

**What failed.** I had assumed that resumable messages were enough. But a solo pilot's state was stored every eight rounds, and eight rounds of the MLP took longer than the time between two resets.

**The limit** is about 260 s: 6.2 MB up and 2.1 MB down that cannot overlap, at 32 KB/s. The run sent 6.7 MB up. The rest is the clinic's computation, round trips and reconnections.

**Not solved.** A link that suddenly becomes a hundred times slower has up to 1.5 MiB in transit. The gateway's unsolicited pongs keep it open, and the transfer continues afterwards.
A request that another node relays has that node's timeout, without the allowance for transit.
