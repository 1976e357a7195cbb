# The prototype's run at full size

**These are prototype figures:** single runs of `52b6bc51`, with scripts that preceded the [present harness](workloads.md). The traffic was the former wide workload, whose searches have no budget.

The market had 400 sellers with 27.9 million rows of 768 features, and 60 buyers. Of 17 Zen 5 virtual machines with 110 cores, four of 8 cores were the exchange. No answer to 132,855 quotes failed a check.
Rows with † had an upload budget of 2 MiB a second, because default uploads would have filled the disks in ten minutes.

| Phase | Time | The limit | Half, 90%, last; or p50, p99 | The machines | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Enrollment and pilots | 568 s | 312 s: 17,482 core-seconds on 56 cores | 273, 345, 568 s | Sellers 90% computing, the exchange 85% idle | The two largest tables, on one core each |
| A seller of 2,000,000 rows | 498 and 568 s | 118 and 137 s on its 4 cores | | 74% idle. Ingestion 38%, commitment 22%, pilots 16%, proof 14% | One thread |
| † 200,000 quotes an hour, 16 minutes | None of 53,097 failed | 436,000 an hour, at 264 core-ms | 0.24, 1.08 s | 40% computing, 48% idle. A quote waits 39 ms for selection, 97 for valuation and 96 for storage | A slower machine |
| † Its 1,327 new tasks | | Not counted | 3.5, 8.1 s | Upload and training 2.6 s, ranking 0.6, search 0.5 | The same minutes |
| † Its 111 payments | | 0.16 s, the hold when idle | 2.8 s; the slowest 93 s | Possession audit 1.6 s | Outcome audits, and impaired sellers |
| † 500,000 an hour, 2 minutes | 437,000 to 462,000 served | 436,000 | 3.2, 70 s | 87% computing | The queue |

| Fault, at 200,000 an hour | Quote p50; p99, s | Effect |
| --- | --- | --- |
| None | 0.29; 0.88 | |
| The primary loses power for 20 s | 0.36; 2.0 | Writes stop for 2.1 s. The replica is too stale to rejoin |
| All three replicas lose power for 5 s | 8.4; 28 | No write for 23 s |
| An exchange machine is cut off for 45 s | 0.42; 2.2 | No failed quote |

All 392 settled payments and 2,944 deposits were in the ledger exactly once. What limited the system, in order:

1. Uploads shared the ledger's log, which then covered 40 s. A short outage cost a full copy of a replica.
2. An upload budget only moved the bytes to the nodes' disks, and no buyer could delete a task.
3. One slow machine set the p99: 0.64 s with under 20% of its time stolen, and 2.1 s with over 35%.
4. Large sellers used one core, also in outcome audits that held a payment for up to 71 s.
5. Training new tasks cost about as much as all valuation.
6. One delivery in 392 had a training job.
7. After all nodes restarted, the first 30 s had a p99 of 13 s.
