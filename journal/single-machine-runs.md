# Load runs of 0.4.0 on one machine

`docs/measurements/performance.md` has the workloads and the commands. Each series had a fresh machine of 32 AMD EPYC vCPUs (family 25; model 1 where recorded) and 128 GiB.
Release 0.3.0 is `7890896`; it ran under the newer commit's driver, with its own SDK. Every run that finished reported no violation.
Latencies are count/p50/p99 in ms. Job times are elapsed times, so they grow when all vCPUs are busy.

## What the runs decided

- **No target was held in three periods of five minutes.** A machine was available for an hour at a time, and enrolling both markets takes 18 minutes. So the last series has two periods a workload, and omits 0.3.0.
- **At 64 features, 1,000,000 an hour is the limit.** A quote takes 78 core-ms, so the mean load is 68% and that of a burst 127%. The p99 was 0.93 and then 1.28 s at the same cost.
- **The wide workload held 191,000 an hour once.** In the next period the cost rose by only 10%, but the p99 to 9.2 s, and the stages of selection and storage became 3 to 4 times slower.
  That suggests a stall of the disk or the store. The disk was nearly full, and the host withheld 28 CPU seconds in that run, against 4 and 8 in the two others. No cause was established.
- **New training rows cost as much as the quotes.** `fit_model` takes 148 ms a quote, or 5.8 s a task. An MLP task's first answer takes 5.1 s at the median, and a logistic one's 2.9.
- **Simulated quotes fell from 24 to 8 to 10 core-seconds in the workers.** With the other processes, 10,500 an hour still need all 32 vCPUs.
- **Slow settlements were expected to be outcome audits,** which train a pilot before the payout. In the first wide period, outcome audits took about 41 s in all, possession audits 57 and retention 24,
  for 41 settlements of which the slowest took 20 s. That fits, but single settlements were not traced.

## All workloads, `36b97388`

Enrollment took 227 s for the narrow market and 651 s for the wide one. Each seed followed a restart, and its periods ran consecutively.
The rates followed rules that were fixed before the series. The second simulated rate was 68% of what the first period served. The wide rate was the one at which the cost in a probe of 35 s would use 69% of the vCPUs.

```text
narrow, seed 1, 4 s of warm-up: offered 461k, quote 510/154/360
narrow, 300 s: offered 1001k, served 994k, p99 with misses 928 ms, 25.0 GiB, 1 commitment_changing
  quote 83205/166/928, new_task 1003/1280/3831, ranking 101/174/591, purchase_settled 23/1385/2601, send_lag 84602/1/5
  core ms: exchange 5.9, worker 61, replica 6.5, seller 0.9, seller_worker 0.8, driver 3.2
  stage ms: selection 44, valuation 81.7, storage 58.1
narrow, 300 s: offered 1003k, served 996k, p99 with misses 1280 ms, 25.6 GiB, 3 commitment_changing
  quote 83344/168/1279, new_task 1011/1264/4283, ranking 105/169/1527, purchase_settled 37/1416/4694, send_lag 84794/1/5
  core ms: exchange 6, worker 60.3, replica 6.4, seller 0.9, seller_worker 1.3, driver 3.1
  stage ms: selection 47.7, valuation 79.9, storage 61.7
simulated, seed 3, 300 s, 51 GiB of disk free: offered 10.5k, served 9k, 41.2 GiB, 27 rate_limited, 2 purchases commitment_replaced
  quote 850/20071/95786, quote_miss 27/28750/30106, new_task 31/4408/11115, purchase_settled 25/2022/10154
  logistic_regression_mix 307/13401/86416, mlp_mix 318/34248/97640, logistic_regression_search 110/9147/95056, mlp_search 115/21058/91735
  core ms: exchange 570.7, worker 9720.1, replica 934.4, seller 121, seller_worker 98.4, driver 127.6
simulated, 300 s, 30 GiB free: offered 6.2k, p99 with misses 20409 ms, 40.1 GiB, no misses
  quote 520/7011/20326, new_task 13/3235/5621, purchase_settled 26/1278/8411
  core ms: exchange 503.6, worker 7649.8, replica 968.3, seller 165.4, seller_worker 204, driver 102.9
wide, seed 5, probe of 35 s, 45 GiB free: offered 191k, served 189k, p99 with misses 985 ms, 35.3 GiB, no misses
  quote 1855/220/973, new_task 42/4227/6777, purchase_settled 5/3466/4287
  core ms: exchange 30.3, worker 308.6, replica 44.9, seller 6.3, seller_worker 8.4, driver 12.1
wide, 300 s, 40 GiB free: offered 191k, served 190k, p99 with misses 691 ms, 33.9 GiB, no misses
  quote 15902/201/691, new_task 403/4252/7084, step_upload 403/3164/5720, step_ranking 403/569/1340, step_search 403/369/1020, purchase_settled 37/1834/16713
  core ms: exchange 28.9, worker 324, replica 32.6, seller 5.2, seller_worker 9.9, driver 9.6
  job ms: write_standardized_task 3.6, fit_model 147.7, write_task 7.9, value_request 104.6, prepare_sellers 47.5, validate_upload 4.4, compute_features 5, screen_sellers 24.6, rank_sellers 7.1, select_model 10.7
  stage ms: selection 37.8, valuation 123.8, storage 47.4
  settlement ms a quote: possession_audit 3.6, retention 1.5, outcome_audit 2.6
wide, 300 s, 11 GiB free: offered 191k, served 189k, p99 with misses 9197 ms, 34.3 GiB, no misses
  quote 15893/294/9183, new_task 396/5336/24649, step_upload 396/4075/19774, step_ranking 396/693/4063, step_search 396/505/3988, purchase_settled 25/3458/24281
  core ms: exchange 34, worker 355, replica 35.1, seller 5.9, seller_worker 8.1, driver 12.3
  job ms: write_standardized_task 5.8, fit_model 178.8, write_task 12.1, value_request 149.8, prepare_sellers 55.1, validate_upload 5.7, compute_features 6.6, screen_sellers 30.6, rank_sellers 9.1, select_model 6.9
  stage ms: task 20.6, selection 167.5, valuation 214.3, storage 161.6
  settlement ms a quote: possession_audit 4.3, retention 3, payout 0.4, outcome_audit 2.2
```

## The baseline and `ce012d67`, 64 features

One round, in this order, on 400 sellers of 20,000 rows with their files in `/dev/shm`. Enrollment took 151 and 219 s. Each period lasted 30 s, and ended with its burst, which lowers the served rate.
`562b8f1` ran under the newer driver, with its own SDK. The run of `ce012d67` began with 4 s at 500,000 an hour.

```text
562b8f1: offered 40k, served 39k, p99 with misses 2792 ms, 15.3 GiB, 2 rankings unfinished after 10 s
  quote 338/329/2698, new_task 4/1537/5490, purchase_settled 2/1019/1046
  core ms: exchange 51.2, worker 569.6, replica 110.3, seller 36.3, seller_worker 19.5, driver 13.2
562b8f1: offered 96k, served 89k, p99 with misses 2644 ms, 17.7 GiB, no misses
  quote 797/345/2565, new_task 12/3113/6408, purchase_settled 5/1055/2343
  core ms: exchange 25, worker 630.2, replica 57.8, seller 13.5, seller_worker 22.8, driver 7.7
ce012d67: offered 93k, served 92k, p99 with misses 346 ms, 23.5 GiB, no misses
  quote 779/126/343, new_task 11/1076/1793, purchase_settled 3/1265/1340
  core ms: exchange 27, worker 77.4, replica 47.2, seller 11.3, seller_worker 8.4, driver 10.6
ce012d67: offered 813k, served 783k, p99 with misses 724 ms, 24.3 GiB, no misses
  quote 6765/179/724, new_task 78/1442/2608, ranking 10/178/249, purchase_settled 4/1723/2096
  core ms: exchange 7.9, worker 71.2, replica 9.9, seller 1.4, seller_worker 3.1, driver 4.1
ce012d67: offered 1007k, served 950k, p99 with misses 1225 ms, 24.7 GiB, 1 commitment_changing
  quote 8366/186/1223, new_task 99/1529/2725, ranking 8/228/318, purchase_settled 3/1664/2552
  core ms: exchange 7.1, worker 68.2, replica 8.3, seller 1.2, driver 4.2
ce012d67: offered 1188k, served 1098k, p99 with misses 2549 ms, 25.0 GiB, 1 commitment_changing
  quote 9874/387/2548, new_task 132/2826/6010, ranking 13/606/1059, purchase_settled 2/4040/5209
  core ms: exchange 7, worker 70.4, replica 7.1, seller 1, seller_worker 2.3, driver 4.5
```

## The full wide market, 0.3.0 and `655cf92a` alternately

Three rounds were planned, and two fitted into the machine's hour. Enrollment took 683 and 752 s. The largest seller peaked at 1,720 and 2,787 MiB.
Both markets' sellers had their files in `/dev/shm`, 57 GB in all, which left less page cache than in the other series. Each run followed a restart.

```text
0.3.0, seed 1: no result. The timeout of 330 s covered the restart, the 120 initial tasks and a period of 40 s
655cf92a, seed 1, 300 s: offered 156k, served 155k, p99 with misses 881 ms, 31.0 GiB, no misses
  quote 12983/225/880, new_task 327/5015/10523, step_upload 327/3866/9053, step_ranking 327/674/1542, step_search 327/396/1551, purchase_settled 26/2128/31423
  core ms: exchange 30.9, worker 412.5, replica 39, seller 6.7, seller_worker 11.8, driver 10.9
  job ms: write_standardized_task 4.9, validate_upload 5.1, fit_model 205, write_task 9.5, value_request 132.2, prepare_sellers 66.1, compute_features 6.5, screen_sellers 29, rank_sellers 8.5, select_model 14.7
0.3.0, seed 2, 40 s: offered 145k, served 134k, p99 with misses 4366 ms, 40.1 GiB, 33 new tasks unfinished after 30 s
  quote 1607/916/4363, new_task 3/41098/44234, step_upload 10/38360/48878, step_ranking 3/16666/19514, step_search 3/426/682, purchase_settled 4/6167/7835
  core ms: exchange 60.9, worker 1182, replica 98.5, seller 18.4, seller_worker 7, driver 25.6
  job ms: write_task 31.5, select_model 13.1, value_request 432.5, fit_model 948, rank_sellers 125.6
655cf92a, seed 2, 300 s: offered 155k, served 154k, p99 with misses 842 ms, 27.9 GiB, 73 new tasks rate_limited
  quote 12891/223/840, new_task 242/4941/10797, step_upload 242/3800/8945, step_ranking 242/670/1432, step_search 242/411/1489, purchase_settled 21/2499/38744
  core ms: exchange 33.7, worker 348.2, replica 40.8, seller 7, seller_worker 16.3, driver 10.9
  job ms: write_standardized_task 4.9, validate_upload 4.6, fit_model 136.1, write_task 7.6, value_request 125.2, prepare_sellers 57.5, compute_features 4.8, screen_sellers 21.8, rank_sellers 6.1, select_model 10.9
```

**Both runs of `655cf92a` missed the first answer's limit**, which `31b70ac3` had met on another machine of the same model. Training and valuation took about a quarter longer in the first.
The cause of the second's 73 refusals was not recorded. A full disk is likely: 14 GB were free after it, without the nodes' caches, and nodes refuse chunks below 2 GiB.
Release 0.3.0's replicas held 24 GB of that disk.

## The full wide market, `31b70ac3`

Enrollment took 662 s, with 14,798 CPU seconds in sellers' workers. The seller of 500,000 rows peaked at 1,710 MiB. The sellers' files took 29 GB of `/dev/shm`.
Seed 1 ran its four periods in this order on one cluster, and added 22 GB to the disk. Seed 2 followed a restart.

```text
seed 1, 300 s: offered 151k, served 151k, p99 with misses 591 ms, 31.1 GiB, no misses
  quote 12601/186/591, new_task 317/4354/7426, step_upload 317/3382/6014, step_ranking 317/531/1402, step_search 317/312/1288, purchase_settled 28/1698/8584, send_lag 13006/1/6
  logistic_regression_mix 4679/174/512, mlp_mix 4812/242/683, logistic_regression_search 1545/135/547, mlp_search 1565/141/575, logistic_regression_new_task 154/2587/4911, mlp_new_task 163/5206/7517
  core ms: exchange 27, worker 360.6, replica 35.2, seller 5.9, seller_worker 8.6, driver 9.3
  job ms: _find_proof_error 1.8, hash_upload 1.4, write_standardized_task 4.3, validate_upload 3.9, fit_model 165.9, write_task 7.9, value_request 104, prepare_sellers 53.9, compute_features 5.3, screen_sellers 23.2, rank_sellers 6.6, select_model 14.1
seed 1, 90 s, simulated: offered 10k, served 2k within the period, 34 GiB, 16 rate_limited, 97 unfinished
  quote 158/50676/120683, quote_miss 16/29253/30006, new_task 5/4546/7783, purchase_settled 6/1604/2658, send_lag 288/1/4
  logistic_regression_mix 66/32560/118064, mlp_mix 51/97669/122305, logistic_regression_search 24/23626/62114, mlp_search 17/61154/114925
  core ms for each answered quote, including work on unfinished ones: exchange 1365, worker 23581, replica 2130, seller 292, seller_worker 179, driver 311
seed 1, 45 s: offered 212k, served 210k, p99 with misses 963 ms, 32 GiB, no misses
  quote 2643/252/961, new_task 62/5284/10874, step_upload 62/4205/9032, step_ranking 62/731/1687, step_search 62/437/1517, purchase_settled 11/2393/3582, send_lag 2731/1/6
  core ms: exchange 25, worker 372, replica 36, seller 4.9, seller_worker 11, driver 10
seed 1, 30 s: offered 409k, served 345k, p99 with misses 8033 ms, 33 GiB, no misses
  quote 3404/1494/8032, new_task 91/22986/40228, step_upload 91/19383/38799, step_ranking 91/1194/6179, step_search 91/598/5906, purchase_settled 4/22669/40803, send_lag 3509/1/11
  core ms: exchange 28, worker 420, replica 28, seller 5.2, seller_worker 25, driver 13
seed 2, 139 s: offered 149k, served 148k, p99 with misses 623 ms, 29.9 GiB, no misses
  quote 5762/205/623, new_task 149/4140/7348, step_upload 149/2847/6203, step_ranking 149/592/1079, step_search 149/371/1096, purchase_settled 11/1840/19791, send_lag 5952/1/6
  core ms: exchange 30.3, worker 397.1, replica 39.9, seller 6.8, seller_worker 9.6, driver 10.6
  job ms: write_standardized_task 3.9, fit_model 173.1, write_task 9.4, select_model 13.5, _find_proof_error 2, hash_upload 1.6, value_request 118.7, prepare_sellers 60.2, validate_upload 4.3, compute_features 5.8, screen_sellers 25.7, rank_sellers 7.3
```

The capacity for simulated quotes, about 4,000 an hour, is those 158 answers in 150 s. At 519 core-ms a quote, the last period of seed 1 would sustain about 220,000 an hour;
it served more because it postponed new tasks.

## 64 features, 0.3.0 and `c65c57b3`

400 sellers of 20,000 rows enrolled in 225 and 206 s. After 4 s of warm-up, each period lasted 20 s, which is too short to contain a burst. So the offered rates are 6% below the options.

| Commit, seed | Thousands offered; served | Quote | Unfinished after 6 s | New task | Ranking | Core-ms: workers; replicas; nodes |
| --- | --- | --- | ---: | --- | --- | --- |
| 0.3.0, 1 | 468; 462 | 2594/167/493 | 0 | 33/1088/1843 | 2/3929/4015 | 107; 13; 8.7 |
| | 706; 684 | 3917/447/1542 | 0 | 46/1977/3767 | 6/9263/17557 | 137; 10; 8.0 |
| | 959; 644 | 4661/3261/16968 | 658 | 42/7338/22392 | None finished | 153; 9.8; 9.5 |
| `c65c57b3`, 1 | 472; 465 | 2618/159/458 | 0 | 32/1218/2369 | 1/226/226 | 89; 12; 8.5 |
| | 714; 700 | 3957/184/605 | 0 | 48/1592/2583 | 7/218/402 | 102; 10; 7.8 |
| | 928; 846 | 5141/786/4941 | 0 | 61/3076/5494 | 6/1089/1781 | 110; 8.3; 7.6 |
| 0.3.0, 2 | 476; 471 | 2637/167/501 | 0 | 28/994/1929 | 2/2408/3716 | 106; 12; 8.1 |
| | 703; 688 | 3894/205/628 | 0 | 45/1278/2188 | 2/3580/5269 | 117; 9.7; 7.0 |
| | 930; 676 | 4687/2462/14480 | 475 | 43/5349/12826 | None finished | 152; 10; 9.2 |
| `c65c57b3`, 2 | 468; 464 | 2594/155/399 | 0 | 28/1255/2229 | 2/174/189 | 83; 11; 8.1 |
| | 707; 700 | 3921/173/533 | 0 | 40/1507/2151 | 2/251/335 | 94; 9.1; 7.1 |
| | 922; 804 | 5113/1252/7572 | 0 | 65/3332/10255 | 10/248/1768 | 107; 8.4; 7.9 |
| 0.3.0, 3 | 471; 466 | 2606/166/485 | 0 | 28/1035/1759 | 2/3877/4229 | 112; 12; 8.7 |
| | 699; 689 | 3866/193/587 | 0 | 45/1194/2378 | 5/3599/5038 | 114; 9.7; 7.1 |
| | 945; 726 | 5108/1834/9286 | 123 | 60/2578/13044 | 2/10958/19711 | 135; 8.9; 8.0 |
| `c65c57b3`, 3 | 472; 466 | 2616/155/424 | 0 | 28/1182/1930 | 2/235/272 | 83; 12; 8.3 |
| | 693; 684 | 3837/167/491 | 0 | 42/1354/2374 | 5/205/284 | 94; 9.6; 7.1 |
| | 932; 852 | 5167/748/2150 | 0 | 64/2866/5354 | 7/719/2031 | 108; 8.1; 7.2 |

In the first period, `value_request` took 96, 97 and 96 ms a quote in 0.3.0, and 89, 81 and 81 in `c65c57b3`. A new task became about 0.2 s slower at the median.

## Earlier runs on smaller wide markets

All files were on disk. The market had `--features 768 --seed 6 --max-rows 20000 --buyers 12`, and the load `--workload wide --rate 60000 --drain-seconds 30 --processes 4`.

### 100 sellers, 60 s, `7879f0a0`

The three runs of 0.3.0 failed before any load, because the checks imported a constant that it lacks.

```text
enrollment {"seconds": 129, "ready": 100, "cpu_seconds": {"exchange": 126, "worker": 497, "replica": 217, "seller": 157, "seller_worker": 2502, "driver": 25}, "largest_seller_rows_peak_mib": [20000, 247]} {"listed": 100}
seed 1 (wall 124.7 s, host CPU 1256 s, state 12G) {"restart_seconds": 17}
offered 58k, served 57k, p99 with misses 1525 ms, 17.6 GiB, misses {}
  quote 965/159/1367, new_task 24/3090/8357, step_upload 24/2333/4930, step_ranking 24/526/855, step_search 24/329/3121, purchase_settled 6/1514/1827, send_lag 998/1/5
  core ms: exchange 30.4, worker 423.1, replica 85.5, seller 4.2, seller_worker 14.4, driver 10.1
  job ms: _find_proof_error 6.1, hash_upload 1.3, write_standardized_task 7.5, validate_upload 4.1, fit_model 149.5, write_task 9.6, value_request 193.9, select_model 30, write_profile 0.6, compute_features 1.1, screen_sellers 26.7, rank_sellers 4.2
  stage ms: task 4.2, selection 31.9, valuation 169.4, storage 25
{"violations": {}}
seed 2 (wall 120.0 s, host CPU 1029 s, state 15G) {"restart_seconds": 18}
offered 60k, served 59k, p99 with misses 1403 ms, 17.5 GiB, misses {}
  quote 1004/160/1402, new_task 22/3681/8093, step_upload 22/2923/4668, step_ranking 22/555/975, step_search 22/347/3121, purchase_settled 5/1293/1842, send_lag 1040/1/4
  core ms: exchange 32, worker 397.3, replica 85.2, seller 4.3, seller_worker 7.8, driver 12.8
  job ms: hash_upload 1.3, write_standardized_task 6, write_task 8.2, value_request 185.3, select_model 22.3, validate_upload 4, fit_model 142, _find_proof_error 3.6, compute_features 1, screen_sellers 23.6, rank_sellers 4
  stage ms: task 2.5, selection 32, valuation 160.5, storage 25.7
{"violations": {}}
seed 3 (wall 119.6 s, host CPU 1122 s, state 18G) {"restart_seconds": 18}
offered 61k, served 60k, p99 with misses 1541 ms, 17.4 GiB, misses {}
  quote 1021/175/1531, new_task 28/4204/8238, step_upload 28/3189/6063, step_ranking 28/537/1047, step_search 28/326/2282, purchase_settled 4/1409/1636, send_lag 1063/1/5
  core ms: exchange 34.4, worker 485.5, replica 88.4, seller 4.5, seller_worker 10.6, driver 14.3
  job ms: hash_upload 1.5, write_standardized_task 8.8, write_task 10.8, value_request 215.9, validate_upload 5.3, fit_model 200.1, compute_features 1.2, screen_sellers 32.2, _find_proof_error 5.4, rank_sellers 5.9, select_model 9.1
  stage ms: task 2.5, selection 32.5, valuation 186.7, storage 29
{"violations": {}}
```

A following run of `80dcd94a` on the full market failed during enrollment, with "s0000 exited". The sellers' directories were behind a symbolic link, which
the check of a process's working directory did not resolve.

### 64 sellers, 40 s, 0.3.0 and `4b463640` alternately

The parentheses hold the run's wall time, its CPU time, its wait for the host's CPUs and the restart, in seconds.

```text
0.3.0 enrollment {"seconds": 109, "ready": 64, "cpu_seconds": {"exchange": 86, "worker": 463, "replica": 149, "seller": 113, "seller_worker": 1385, "driver": 12}, "largest_seller_rows_peak_mib": [20000, 195]}
4b463640 enrollment {"seconds": 85, "ready": 64, "cpu_seconds": {"exchange": 75, "worker": 360, "replica": 134, "seller": 82, "seller_worker": 1473, "driver": 15}, "largest_seller_rows_peak_mib": [20000, 326]}
Both {"listed": 64}. All six runs {"violations": {}}.
0.3.0 seed 1 (wall 130.9, host CPU 1899, vcpu wait 1.48, restart 15 s)
offered 56k, served 56k, p99 with misses 735 ms, 18.4 GiB, misses {}
  quote 625/167/729, new_task 18/12326/18760, step_upload 18/10983/16760, step_ranking 18/752/1561, step_search 18/239/1761, purchase_settled 2/2148/2513, send_lag 649/1/57
  core ms: exchange 46.1, worker 868.1, replica 132.7, seller 3.6, seller_worker 4, driver 15.5
  job ms: fit_model 646.1, _find_proof_error 2.1, write_task 28.8, value_request 127.3, rank_sellers 55.2, select_model 13.6
  stage ms: task 2.1, selection 33.5, valuation 127.8, storage 33
4b463640 seed 1 (102.9, 1048, 3.13, 15)
offered 56k, served 55k, p99 with misses 848 ms, 17.4 GiB, misses {}
  quote 619/168/821, new_task 19/3799/6591, step_upload 19/1978/5717, step_ranking 19/519/855, step_search 19/333/2245, purchase_settled 2/1576/1659, send_lag 646/1/4
  core ms: exchange 35, worker 448.2, replica 94.1, seller 3.3, seller_worker 4.6, driver 14.8
  job ms: hash_upload 1.6, write_standardized_task 5, validate_upload 4.5, fit_model 183.6, write_task 10.4, value_request 157.1, compute_features 1, screen_sellers 30.7, rank_sellers 5.7, _find_proof_error 2.2, select_model 50.6
  stage ms: task 0.9, selection 32, valuation 153.7, storage 26.7
0.3.0 seed 2 (101.7, 1071, 9.13, 18)
offered 57k, served 57k, p99 with misses 831 ms, 17.4 GiB, misses {}
  quote 639/178/822, new_task 13/12333/16878, step_upload 13/11105/15631, step_ranking 13/896/1437, step_search 13/290/981, purchase_settled 6/1979/2622, send_lag 667/1/6
  core ms: exchange 50.3, worker 796.6, replica 132.8, seller 4.3, seller_worker 21.8, driver 16
  job ms: write_task 22.9, value_request 149.9, _find_proof_error 7.4, fit_model 551.5, rank_sellers 46.4, select_model 16.1, write_profile 0.9, revise_price 0.5
  stage ms: selection 35.5, valuation 144.6, storage 31.1
4b463640 seed 2 (92.3, 752, 0.65, 17)
offered 60k, served 59k, p99 with misses 753 ms, 15.9 GiB, misses {}
  quote 665/161/719, new_task 15/3167/5905, step_upload 15/2158/4620, step_ranking 15/475/938, step_search 15/286/717, purchase_settled 6/1209/1746, send_lag 694/1/5
  core ms: exchange 33.5, worker 360.7, replica 94.1, seller 3.2, seller_worker 23.1, driver 12
  job ms: hash_upload 1.2, write_standardized_task 3.8, write_task 7.9, value_request 133.2, validate_upload 3.6, fit_model 143.9, compute_features 0.7, screen_sellers 21.9, rank_sellers 4.5, _find_proof_error 8.9, select_model 34.7, write_profile 0.8
  stage ms: selection 31.8, valuation 129, storage 24
0.3.0 seed 3 (108.3, 1385, 1.79, 17)
offered 61k, served 60k, p99 with misses 1118 ms, 18.7 GiB, misses {}
  quote 676/192/1091, new_task 20/13717/21286, step_upload 20/12657/19190, step_ranking 20/934/2048, step_search 20/291/2171, purchase_settled 3/2694/3289, send_lag 702/1/23
  core ms: exchange 55.8, worker 1164.3, replica 143.7, seller 4.1, seller_worker 15.3, driver 16.8
  job ms: write_task 38.6, value_request 180.9, fit_model 837.3, _find_proof_error 4.6, select_model 17.6, rank_sellers 75.8
  stage ms: task 1.3, selection 35.1, valuation 172.2, storage 33.5
4b463640 seed 3 (91.3, 751, 1.62, 17)
offered 62k, served 62k, p99 with misses 632 ms, 16.7 GiB, misses {}
  quote 694/147/611, new_task 19/3090/5815, step_upload 19/1899/4839, step_ranking 19/510/910, step_search 19/322/836, purchase_settled 2/1415/1440, send_lag 719/1/5
  core ms: exchange 28.7, worker 351.7, replica 73.4, seller 2.6, seller_worker 13.3, driver 10.7
  job ms: hash_upload 1.4, write_standardized_task 3.6, write_task 8.9, value_request 130.1, validate_upload 4.1, fit_model 158.1, compute_features 1, _find_proof_error 6.3, screen_sellers 29.7, rank_sellers 5.1
  stage ms: selection 31.8, valuation 130.6, storage 23.2
```

## Release 0.2.0

These are the figures that `docs/measurements/performance.md` gave until now, in which "Now" is `8821e44`. The workload was the narrow one, also on 100 sellers of 768 features, without the SDK's retries.

All processes shared 32 AMD Zen 3 vCPUs, with `OPENBLAS_CORETYPE=Haswell`. Release 0.1.0 and `8821e44` ran alternately,
twice: a steady period of 30 or 60 s, then 20 s beyond capacity.

| | 64 features: 0.1.0 | Now | 768: 0.1.0 | Now |
| --- | --- | --- | --- | --- |
| Thousands an hour, steady | 74; 56 | 469; 519 | 47; 36 | 225; 277 |
| Quote p99, s | 2.8; 5.0 | 0.41; 0.44 | 3.0; 2.9 | 0.47; 0.49 |
| New task and first quote, p99, s | 2.7; 3.5 | 1.6; 1.7 | 5.3; 4.1 | 6.6; 7.3 |
| Core-ms a quote: workers | 510; 660 | 79; 78 | 492; 465 | 135; 136 |
| Replicas | 54; 111 | 11; 9 | 79; 92 | 28; 25 |
| Nodes | 24; 49 | 7; 6 | 27; 30 | 12; 11 |
| Sellers, driver and SDK | 41; 62 | 7; 7 | 89; 47 | 8; 8 |
| Thousands an hour, saturated | 166 | 798; 899 | 131; 123 | 607; 736 |
| Memory then, GiB | 20.1 | 22.2; 22.1 | 15.5; 15.8 | 20.7; 20.8 |

No steady quote was refused. Six runs checked every answer and found none wrong; two ended before reporting their checks.
With `--truth-samples 24` at 64 features, the mean error against real training was 0.36 points for logistic regression
and 1.31 for the MLP, and every interval held.

### Overload

| Ten times capacity | Share of the peak served | Refusal p50; p99 | Driver's own lag, p99 |
| --- | ---: | --- | ---: |
| 30 s | 84% | 4 ms; 0.63 s | 0.30 s |
| 300 s at `5e5d76a`, with a quarter of the new tasks | 98% | 4 ms; 0.98 s | 0.39 s |

In the longer run, memory rose from 21.7 to 22.8 GiB, and 24 payments had a median of 1.8 s and a p99 of 8.3 s.

## The workloads of release 0.5.0

The load generator of release 0.5.0 uses the SDK with its defaults, and privacy, TLS and audits are on. It raises the daily quotas.
It checks every answer against its request and the catalogue: the sellers, commitments, sums, order and intervals.

- **Open loop.** Poisson arrivals, at twice the rate for 2 s in every 30. Latencies run from the scheduled time.
- **Distinct requests.** 60 buyers and 400 sellers are Zipf. A quarter are searches; the rest name 1 to 36 sellers.
- **Tasks** cover both models, three metrics and both weightings.
- **Churn.** 240 reissues and 360 purchases an hour. 5% of the sellers are offline or slow.

| Synthetic market | Wide | Narrow |
| --- | --- | --- |
| Features | 768 | 64 |
| A seller's rows | 20,000 to 500,000, with a heavy tail | 20,000 |
| A task is replaced after | 40 quotes | 83 quotes |
| The new task has | 2,000 to 20,000 new training rows, and new validation rows | New validation rows; one in ten also has new training rows |
| The buyer then | Ranks all sellers, and searches | Searches; one in ten also ranks all sellers |

In the wide workload, the time for the upload, the ranking and the search together is the **first answer**.

## The published figures of release 0.5.0

These figures are of `36b97388`. The nodes, three replicas, the sellers and the driver shared 32 AMD Zen 3 vCPUs with AVX2, and 128 GiB.
The sellers' files were in memory (`/dev/shm`), and the others on disk. Each workload ran for two consecutive periods of five minutes.
No run found a wrong answer.

| Workload | Offered an hour | Quote p50; p99, s | Quotes refused | New task p50; p99, s | Core-ms a quote | Memory, GiB |
| --- | ---: | --- | --- | --- | ---: | ---: |
| Wide | 191,000 | 0.20; 0.69 | 0 of 15,902 | 4.3; 7.1 | 410 | 34 |
| | 191,000 | 0.29; 9.2 | 0 of 15,893 | 5.3; 25 | 450 | 34 |
| Wide, simulated | 10,500 | 20; 96 | 27 of 877 | 4.4; 11 | 11,600 | 41 |
| | 6,200 | 7.0; 20 | 0 of 520 | 3.2; 5.6 | 9,600 | 40 |
| Narrow | 1,001,000 | 0.17; 0.93 | 1 of 83,206 | 1.3; 3.8 | 78 | 25 |
| | 1,003,000 | 0.17; 1.28 | 3 of 83,347 | 1.3; 4.3 | 78 | 26 |

A new task's time is the first answer in the wide workload, and the upload and a search in the narrow one. Core-ms are the CPU time of all processes, new tasks included.

- **Wide.** The workers took 324 of the 410 core-ms. Their largest jobs were valuation (152 ms) and training new tasks' models (148 ms). A probe of 35 s chose the rate.
  The second period began with only 11 GiB of free disk space, after the first had taken 29. Whether that caused its delays is not known.
- **Simulated.** At 10,500 an hour the processors were saturated, and the refusals were HTTP 429. No rate between the two was tried.
- **Narrow.** The workers took 61 of the 78 core-ms. The refused quotes named sellers that were replacing their commitments.
- **Settling a payment** with healthy sellers took 1.8 and 3.5 s at the median in the wide periods, and up to 25 s. In the narrow ones it took 1.4 s, and up to 5 s.

## Its comparisons with earlier versions

The two versions of each comparison ran alternately on one such machine. They were not repeated with `36b97388`. Semicolons separate the runs.

| Workload and offered rate | | Earlier version | A commit of 0.4.0 |
| --- | --- | --- | --- |
| Wide, about 150,000 an hour | | 0.3.0, one run of 40 s | `655cf92a`, two of 300 s |
| | Quote p99, s | 4.4 | 0.88; 0.84 |
| | First answer p99, s | 44, and 33 of 36 unfinished | 10.5; 10.8, with 73 of 315 refused |
| | Workers' core-ms a quote | 1,182 | 413; 348 |
| Wide with 64 sellers of 20,000 rows and 12 buyers, 60,000 an hour | | 0.3.0, 40 s each | `4b463640` |
| | Quote p99, s | 0.74; 0.83; 1.12 | 0.85; 0.75; 0.63 |
| | First answer p99, s | 18.8; 16.9; 21.3 | 6.6; 5.9; 5.8 |
| Narrow, about 700,000 an hour, without a burst | | 0.3.0, 20 s each | `c65c57b3` |
| | Quote p99, s | 1.54; 0.63; 0.59 | 0.61; 0.53; 0.49 |
| | Workers' core-ms a quote | 137; 117; 114 | 102; 94; 94 |
| Narrow, about 95,000 an hour | | The first version, `562b8f1`, 30 s | `ce012d67` |
| | Quote p99, s | 2.6 | 0.35 |
| | Workers' core-ms a quote | 630 | 77 |

Another wide run of 0.3.0 timed out without a result. On its own, `31b70ac3` served 151,000 wide quotes an hour for five minutes, with a p99 of 0.59 s and first answers within 7.4 s at the p99.
