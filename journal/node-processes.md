# Several processes for a large node

## Problem

A node's one event loop was 84% busy at 122 quotes a second. A machine of 32 cores should take 300 a second and up to 250 MB/s of uploads.
The same loop read the clinics' heartbeats and renewed the leases, and audits waited for the buyers' workers.

All runs are on four cores of a shared machine at a load average of 40 to 85, with three replicas. They compare designs, and are no capacity figures. No run used 32 cores.

## What a loop pays

`python -m benchmarks.request_path.event_loops`, at 150 quotes a second: CPU ms of the loop's thread, in three rounds.

| Work | ms |
| --- | --- |
| A quote that its task's owner receives | 4.0, 3.2, 3.3 |
| A forwarded quote, at the owner | 2.5, 2.5, 2.7 |
| The same, at the node that received it | 2.2, 2.1, 2.5 |
| An uploaded megabyte, with its three copies | 8.7, 7.1, 9.3 |

By arithmetic, the target needs 1.0 core of loops for quotes and 2.1 for uploads. So uploads decide the number of processes.

## Options

| Design | Outcome |
| --- | --- |
| Separate API processes, valuators, gateway and controller | Rejected. The forwarded quote is that design's path, measured on the existing calls between nodes. It costs 40% more in all, and the valuator keeps three quarters of its cost, so one for 32 workers would be 77% busy. Valuators would have to be sharded like nodes anyway |
| Only more nodes | It spreads the load with no hop. But each loop still has buyers and clinics, and a machine needs four configurations and commands |
| Children that share the API port | Rejected by reading. Three of four quotes would be forwarded. And the chunks of one upload would reach different processes, which break `write_behind` and the upload's group |
| A signing key that the processes share | Rejected by reading: a rotation changes the key only in the process that answers |
| **More nodes, as children of one that serves only clinics and leases** | Chosen. One configuration and one command. It needs no new message between processes: a role in the announcements keeps tasks off the parent, and clinics off the children |

With 8 workers a child, each of four loops would be 77% busy at the top of the target, and 46% at 100 MB/s.

## Isolation

`python -m benchmarks.request_path.isolation`: one buyer offers 400 quotes a second and another uploads without a pause, while 12 payments settle. Three alternating runs of each.

| `--buyer-processes` | The gateway loop's mean delay, ms | Share of delays over 25 ms | A possession audit's median; slowest, s |
| --- | --- | --- | --- |
| 0 | 11.3, 12.1, 18.5 | 10, 13, 25% | 1.66, 1.65, 1.08; 2.06, 2.01, 2.08 |
| 1 | 0.9, 0.8, 0.9 | 0 | 0.65, 0.61, 0.60; 0.77, 0.71, 0.69 |

The parent's two further workers explain part of the audits' gain. We did not separate it from the loop's.

## Costs

- Each process has its own market index and profile cache, and an idle one used 6 to 7% of a core.
- A request uses at most its child's 8 workers. Lending workers between children belongs to placement.
- Buyers need every child's URL, until the SDK can follow a list of nodes.
- A node of up to 12 workers stays one process by default, and so keeps the delays of the first row.
