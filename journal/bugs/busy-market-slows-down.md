# A large, busy market slowed down (open)

**Found by** the load benchmarks, on 32 to 320 cores. A model then looked for a leak or an unbounded queue behind each symptom, on three cores.

**A small soak.** At `8dc4f684`, two nodes and three replicas served 32 threads that quoted without a pause, with 2 sellers of 32 features and a new task every 100 quotes.
The machine was busy with other work. In seven minutes, 69,783 quotes and 697 new tasks had no failure.

| | First minute | Seventh |
| --- | --- | --- |
| Quotes; their p99, s | 11,273; 0.29 | 8,492; 0.43 |
| Each node's main process, MiB | 338, 339 | 345, 344 |
| Its child processes, MiB | 806, 813 | 806, 814 |
| Its file descriptors | 98, 101 | 99, 102 |

The last calls ended within 0.4 s of the load, and the next quote took 0.09 s. The rate varied, and its fall was not separated from the machine's other load.
A closed loop cannot build a backlog, and this run was too short to fill the caches. It excludes only a fast leak for each quote or task.

| Symptom | Evidence | Conclusion |
| --- | --- | --- |
| A p99 of 0.7 s, then 9 s | In [that run](../single-machine-runs.md), memory went from 33.9 to 34.3 GiB and the rate was still served. The first period used 29 GiB of disk, and the second began with 11. Caches shrink below 3 GiB. Each quote cost 10% more, which makes the mean load 75% of the vCPUs | No sign of a leak. The disk's capacity is the likely cause, by extrapolation |
| 15 quotes refused for their sellers after a lost site | The survivors had no spare capacity. The reasons were not recorded, and [ten later losses](../failover-and-recovery.md#a-lost-site) had none | Unknown. Not tried again |
| A backlog after an overload | The SDK's wait and the nodes' queues of quotes and new tasks [have limits](../../docs/reference/limits.md#a-nodes-load). Three nodes recovered within a minute, and the large cluster still had 625 new tasks | No unbounded queue is known, but capacity is not proven. Not tried again |
| Three `internal_error` after an outage | [A `KeyError`](journal-statistics-key-error.md) fits | Probably fixed. Their logs were not kept |
| Tracebacks at shutdown | Reproduced | [Fixed](shutdown-logs-tracebacks.md) |

The one queue that was shown to outlast its load was [the directory's](approvals-starve-revocations.md), which quotes do not use.

**What failed.** `benchmarks.load` finished no period on a market of 6 sellers. Its driver stayed busy beside idle nodes, probably because `draw_request` loops once a task has used every distinct mix.

**Test.** None: each open symptom takes 32 cores or more.
