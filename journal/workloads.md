# Realistic workloads, and where their time goes

The former benchmark had eight classes, no budgets and an upload setting of its own. It hid that a realistic first answer costs over 100 CPU seconds. [Four workloads](../docs/measurements/workloads.md) replace it.

## The markets

Scores are on test rows. Pooled training has to gain clearly, or no estimate can be judged.

| Market | Free | Pooled |
| --- | --- | --- |
| `diagnosis`, 12 sellers of up to 60,000 rows | 73.6; 75.9 | 82.9; 83.4 |
| `screening`, first attempt: 96 signal coordinates, 12 sellers | 51 to 60, and with more signal 70 to 78 | 1 to 6 points more |
| `screening` with 256, and 12 sellers | 64 to 77 | -2 to 10 points more |
| The same with 40 sellers of up to 600,000 rows | 69.2; 71.1; 76.4 | 82.8; 76.2; 79.1 |

Label errors exchange equally many rows between two classes, so a rare class keeps its precision. The product's answers had no part in these choices.
The reference mix is the six largest accurate sellers, not the sold ones, because selling less would otherwise raise the captured gain.
**That reference is weak at full size:** 0.5.0 reached 1.07 on `diagnosis` and 1.21 on `wide`. A search chooses among 400 sellers, the pooled model reads at most 150,000 rows,
and the sellers' class shares harm a pooled logistic model's accuracy. The rule stays frozen, so compare commits only on the same market.

## The harness

Sessions replaced standing tasks, which needed a warm-up of one first answer for each buyer, and whose ratio of quotes to tasks drifted under overload. The cost is fewer live tasks in `screening`.
One deployment, through the documented commands, replaced two. The narrow workload, the flood by one buyer, and the scripted sellers on many machines were not carried over; `52b6bc51` has them.

## Many machines

The questions were whether the many-machine path works, and where the time goes with 400 sellers, whose tables one machine cannot hold.
Each market had four exchange machines of 8 vCPUs, three replicas of 2 (4 for the new `diagnosis`), a driver with the archiver, and six to ten machines of sellers.
Processors and stolen time varied between the virtual machines, and traffic used their cores. Every figure is one short run. The old code is `52b6bc51`, and the new `e6df4dc9`. No answer failed a check.

### First answers

Limits are means for one first answer, as `benchmarks/load/harness/limits.py` counts them. Each also has ten round trips of at least 3 ms.

| Workload and code | Offered an hour; seconds | Missed | p50; p90; p99, s | Upload; ranking; search, p50 | Limit: GFLOP; MB; an hour | Exchange machines | The slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `diagnosis`, old, full size | 300; 180 | 4 of 15, and 15 of 74 quotes | 137; 191; 254 | 13; 50; 54 | 579; 116; 15,000 | 33 to 58% computing, 33 to 54% idle, no disk wait. Few requests queue: each runs long in one worker | A search |
| `diagnosis`, old, 40 sellers on one machine | 500; 150 | None | 76; 154; 187 | 10; 21; 54 | 583; 105; 19,000 | 55% computing, 43% idle | A search, with 1.5 times the training rows |
| `diagnosis`, new, up to 200,000 rows | 4,000; 120 | None | 10.9; 20; 30 | 4.2; 2.7; 3.0 | 459; 88; 24,000 | 70 to 76% computing, 7% kernel, 20 to 30 MB/s sent each. Busy workers: quotes 9.5, training 4.9, simulations 3.7, screening 2.3 | 1.9 times the training rows |
| `wide`, old, full size | 5,000; 180 | None | 25; 50; 72 | 15; 1.1; 6.9 | 236; 61; 45,000 | 67 to 81% computing. Busy workers: quotes 16, training 11. The primary's machine is 19% idle | Uploads that waited |
| `wide`, new, full size | 5,000; 180 | None | 3.1; 4.6; 6.9 | 2.1; 0.4; 0.5 | 241; 62; 41,000 | 33 to 39% computing | MLPs with 2.4 times the rows |
| | 10,000; 90 | One quote, one payment | 8.6; 20; 27 | 6.1; 1.0; 1.1 | 238; 62; 41,000 | 67 to 76% computing. Quotes wait mostly for the store, whose primary of 2 vCPUs is 11% idle | Uploads |
| `aged`, old, 12 sellers on 8 vCPUs | 720; 120 | None | 3.8; 5.4; 5.9 | 2.4; 0.4; 0.6 | 241; 68; 12,000 | 26% computing | MLPs with 2.2 times the rows |

Each minute's p99 of first answers, over all periods: old `wide` 15, 19, 109, 75; new `wide` 6.4, 7.6, 6.1, 6.4, 29, 28; new `diagnosis` 86, 42, 18, 30, 34.
The new `diagnosis` began at 1,000 and 2,000 an hour. **Its first two minutes were the slowest, because up to 22 workers were still building profiles** after every seller was quotable. The cause was not examined.

### CPU seconds on the nodes, by kind

| Request | `diagnosis`: old, 40 sellers | New, 400 | Limit | `wide`, 400: old | New | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| Upload and training | 24 | 6.6 | 5.2 | 6.6 | 3.9 | 2.8 |
| Ranking | 52 | 5.0 | 0.13 | 1.1 | 0.93 | 0.016 |
| First search | 130 | 2.9 | 0.034 | 8.0 | 0.50 | 0.004 |
| Named mix | 1.7 | 0.70 | 0.006 | 0.13 | 0.11 | 0.0007 |
| Search | 0.60 | 0.66 | 0.013 | 0.04 | 0.06 | 0.002 |
| Budget; target | 29; 19 | 0.59; 1.6 | 0.03 | | | |
| Simulated | 29 | 18 | 5.2 | | | |
| Purchase | 9.9 | 5.4 | | 15 | 4.5 | |

The old `diagnosis` at full size has no such figures. Abandoned requests still used 20 cores when its sample began, so the deduction of the idle use gave negative times.

Alternating runs on one machine, with the same tasks for both commits, gave these CPU seconds for a first answer:

| Workload | `52b6bc51` | `b9684e5c` |
| --- | --- | --- |
| `diagnosis`, 16 sellers | 117.7; 143.8; 86.0 | 15.5; 17.6; 16.5 |
| `wide`, 40 sellers | 15.7; 17.4; 16.7 | 7.6; 8.0; 8.2 |

With 40 sellers of `diagnosis`, `52b6bc51` took 151, 214 and 131.

**What stands in the way.** Training is within 1.4 times the count for the reference training. Rankings, searches and quotes are 30 to 170 times their matrix products.
A `diagnosis` session cost the nodes 39 CPU seconds, including those profiles. Without their workers' time it is about 28, so 32 cores would saturate a little above 4,000 an hour.

### Enrollment

| Market and code | Piloted: half; 90%; last, s | CPU seconds: sellers; exchange | The last |
| --- | --- | --- | --- |
| `wide`, old | 610; 695; 864 | 20,200; 1,700 | The seller of 2,000,000 rows |
| `wide`, new | 361; 551; 928 | 22,600; 2,200 | The same |
| `diagnosis`, old | 1,042; 1,236; 1,695 | 50,600; 12,800 | 14 pilots on one slow node |
| `diagnosis`, new, up to 200,000 rows | 543; 632; 632 | 35,600; 14,000 | Not examined. The exchange was 59 to 77% computing |
| `screening`, old | 862; 1,204; over 1,656 | 57,900; 2,400 | The two largest sellers had not finished their pilots |

The old `wide` and `diagnosis` include about four minutes in which the sellers lacked a library, so their times do not compare with the new ones.

- **Those 14 pilots made almost no progress for eight minutes.** They failed about 20 times a minute with a store timeout, while the replicas were mostly idle and the node's main process was busy. Restarting that node ended it. Whether the new code can do the same is not known.
- **24 of the 400 `screening` sellers could not list.** The one that was examined had 31,556 rows, but too few patients for a segment. A table of 2,000,000 rows was audited as 14,413.
- **`screening` has no load run.** Its enrollment had not ended when the machines were returned.

### Captured gain

Each figure is of eight tasks. No sold model scored below the free one.

| Market | Code | Captured gain |
| --- | --- | --- |
| `diagnosis`, 40 sellers | Old | 0.55, or 0.71 without a task whose payment met a reissued commitment. The sample now renews such a quote |
| `diagnosis`, full size | Old | 1.07 |
| `diagnosis`, 400 sellers of up to 200,000 rows | New | 0.86 |
| `wide`, full size | Old | 1.21 |
| `aged`, 12 sellers and 36 exports; the fresh market, with the first encoder | Old | 0.31, with four sales; 0.65, with eight |

The two commits' markets differ, so these figures do not show whether the new code keeps the old one's value.
