# Load runs of 0.4.0 on one machine

`docs/measurements/performance.md` has the workloads and the commands. Each series had a fresh machine of 32 AMD EPYC vCPUs (family 25; model 1 where recorded) and 128 GiB.
Release 0.3.0 is `7890896`; it ran under the newer commit's driver, with its own SDK. Every run that offered load reported no violation.
Latencies are count/p50/p99 in ms. Job times are elapsed times, so they grow when all vCPUs are busy.

## What the runs decided

- **The wide floor holds, on one five-minute run.** Three were planned, alternating with 0.3.0. Enrolling the market takes 11 minutes for each commit, and
  the time left allowed neither 0.3.0 nor a third run. The second run was shortened to 139 s for the same reason, before it started.
- **New training rows cost as much as the quotes.** `fit_model` takes 166 ms a quote, or 6.6 s a task. The first answer reaches its limit before the quotes do.
- **Simulated quotes are 2.5 times too expensive.** 10,000 an hour allow 11.5 core-seconds each.
- **At 64 features, 1,000,000 an hour allow 115 core-ms.** A quote takes about 130 at saturation, of which the workers have 108.
- **Not explained:** settlements with healthy sellers of up to 8.8 and 21.7 s at 150,000 an hour, and a slowest logistic mix of about 5.4 s in both runs.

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
