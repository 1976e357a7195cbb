# One read and one write for a quote

## Problem

A quote waited for the store five times in sequence: for its key, the catalogue and the credit, its key again, its insertion, and its key a third time.
Reads were batched every 30 ms and insertions every 40 ms, even when nothing else waited. On an idle cluster a quote took 97 ms longer than its valuation.

## Design

- The valuation starts from the node's cache. One batched query of two replicas meanwhile confirms the key, the settings, the catalogue, the credit and the task. If an input differs, the valuation is repeated.
- Nothing is stored or returned before that read, not even a final refusal. A node that forwards a quote makes its own read too, so a minority still answers nothing.
- A revocation now stops the requests that start after it, and every movement of funds. The history checker already judged exactly that. Three tests of a revocation in mid-request, and the rows that served them, are gone.
- A batch waits only if requests have queued behind the previous one. Secondaries no longer collect writes for 10 ms.

## Measurements

`python -m benchmarks.request_path.quotes`: one node and three replicas on four cores of a shared machine, at a load average of 20 to 120. The overhead is the SDK's mean latency for 100 sequential quotes, minus the time in the worker.
Each figure is one run. The series that was to alternate all variants three times was stopped after one round, because the machine was overloaded.

| Variant | Idle overhead, ms | Node's CPU ms a quote at 20; 100; 150 a second | Replicas' |
| --- | --- | --- | --- |
| Release 0.5.0 | 96.5, 98.8 | 6.6, 7.0; 2.7; 2.2 | 9.6, 12.2; 2.9; 2.2 |
| One read, and no wait without a queue | 21.8, 25.1 | 7.0, 7.5; 3.9; 3.2 | 9.3, 12.2; 3.6; 2.5 |
| **And no delay at the secondaries** | 17.1, 17.2, 17.9; medians 15.4 to 15.6 | 7.3, 8.1; 4.2; 3.4 | 9.5, 16.0; 2.6; 2.7 |
| And no wait even with a queue | 14.7 | 6.2; not run; 3.7 | 8.4; not run; 4.3 |

The last variant differs from the chosen one only when requests overlap, so its idle figure mostly shows the noise. It costs the replicas more at a high rate.
A further run of the chosen variant shared its cores with a fault test, and had an overhead of 33 ms.

**The target of 15 ms was not shown.** No run had a quiet machine. By the spans, the majority write took 9.5 ms of the 17, and the part of the read that the very short valuation did not hide took up to 4.

**The node's CPU time did not fall.** At 100 to 150 quotes a second it rose by about half, because batches are smaller and each request is traced.
The profile is flat, and its largest entries are the socket writes of the driver and of the workers. The seven encodings are a few percent, so they were left. [More processes](node-processes.md) spread the cost instead.

## Probes

A check's probes of other nodes were free, and so was every prompt probe. Probes for each call, in the SDK's simulation at one call a second on four nodes, for calls of 0.4, 3 and 10 s:

| A probe's latency | Before | Each probe is charged while calls succeed |
| --- | --- | --- |
| 3 ms | 1.0, 3.8, 6.8 | 0.64, 0.64, 0.65 |
| 150 ms | 1.0, 3.2, 5.6 | 0.64, 0.68, 1.01 |
| 300 ms | 2.1, 2.1, 2.1 | 0.85, 0.84, 0.82 |

The cost is a later failover of long calls. After a node's pause, the slowest call of eight runs lost at most 1.1, 5.7 and 9.5 s, against 0.6, 0.6 and 0.8 s. Calls of 50 ms lose 0.6 s as before.
A lone long call is still probed twice a second. A node now answers a probe without a read if one has started within 0.1 s.

## The replicas' idle load

Three idle replicas used 0.25 to 0.39 cores, before and after. Of about 70 commands a second, 38 were the supervisors' and 6 the node's health reports, on which failover times depend. Those were left.
The scans for held payments and for transfers now run only after the ledger's head has changed, which should remove over half of the 2.6 linearizable reads a second. That gain was not measured.
The reconciliation of suspensions reads only the accounts whose status has changed.

## Abandoned work

A quote on the stream now carries its timeout. A running valuation whose caller has left loses its worker after half a second, but only if another job waits: otherwise its results serve the retry. The gain under overload was not measured.
