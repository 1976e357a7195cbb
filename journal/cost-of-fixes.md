# What the correctness fixes cost in throughput

The fixes after 0.2.0 add reads to each quote, and checks to each worker's job. They were timed only together:
`577d1f9` and `8bcdd6c` alternately, on an otherwise idle 32-core AMD EPYC machine, with 60 sellers.

```sh
benchmarks/load/campaign.sh prepare run --max-rows 20000 --seed 6 --sellers 60
benchmarks/load/campaign.sh periods run --rate 200000 1600000 --seconds 5 15 --drain-seconds 3 \
    --retry-seconds 0 --processes 6 --task-name t$RANDOM --seed 12 | python -m benchmarks.load.summary
```

| Three runs each | `577d1f9` | `8bcdd6c` |
| --- | --- | --- |
| Thousands of quotes an hour, saturated | 1,100; 1,197; 1,166 | 991; 1,162; 1,185 |
| Core-ms a quote then: workers | 83.9; 76.1; 77.5 | 93.8; 81.3; 78.9 |
| Nodes | 5.6; 5.0; 5.3 | 7.1; 5.9; 5.4 |
| Quotes unfinished 3 s after the overload | 0; 0; 0 | 146; 77; 3 |
| p99 at 200,000 an hour, ms | 343; 347; 347 | 339; 379; 356 |

The medians of the throughput are equal within the spread. Each pair has 2 to 12% more worker time for a quote,
and the backlog of an overload drains later, for a cause that was not isolated. The check of mapped cache files grows
with the sellers, so a market of 400 or 4,000 may pay more. That was not measured.

The same commands, with `d7d941e`, which adds the estimator's corrections, the wider search, row checksums and paced handshakes:

| Three runs each | `577d1f9` | `d7d941e` |
| --- | --- | --- |
| Thousands of quotes an hour, at an offered 1,500 | 1,179; 1,210; 1,489 | 824; 1,018; 1,107 |
| Core-ms a quote then: workers | 76.9; 77.4; 61.9 | 110.6; 94.0; 85.4 |
| Nodes | 4.9; 5.0; 3.7 | 7.8; 6.6; 5.5 |
| Core-ms a quote at 200,000 an hour: workers | 65.0; 66.6; 61.5 | 75.0; 73.5; 78.3 |
| p99 then, ms | 327; 352; 318 | 351; 357; 379 |

The median of the saturated throughput is 16% lower, and each pair 16 to 30%. The share of each fix was not isolated.

The same commands, with `af13850`, which adds the checks of SQLite reads and further corrections of the estimator:

| Three runs each | `577d1f9` | `af13850` |
| --- | --- | --- |
| Thousands of quotes an hour, at an offered 1,500 | 884; 1,174; 1,434 | 836; 960; 951 |
| Core-ms a quote at 200,000 an hour: workers | 73.2; 66.3; 64.5 | 85.5; 81.7; 87.0 |
| p99 then, ms | 385; 324; 365 | 411; 439; 415 |

The median of the saturated throughput is 19% lower, and each pair 5 to 34%.

## After 0.4.0

`c56b0176` has the first fixes of 0.5.0. It ran alternately with `4a562861` on an idle 32-core AMD EPYC machine, with `--sellers 40`, `--rate 200000 2500000` and the upload budget of 0.4.0.

| Three runs each | `4a562861` | `c56b0176` |
| --- | --- | --- |
| Thousands of quotes an hour, saturated | 1,621; 1,591; 1,854 | 1,501; 1,410; 1,501 |
| Core-ms a quote then: workers | 49.3; 49.5; 45.3 | 51.4; 55.4; 54.6 |
| p99 at about 170,000 an hour, ms | 265; 258; 215 | 270; 262; 233 |

The median of the saturated throughput is 7% lower. Its periods last 15 s, so these are no sustained rates. The time of a settlement was not compared.

`5758b571` adds the estimator's new terms, a second check of the buyer's key, the audit's challenge and further fixes. The commands are the same, with the default upload budget:

| Three runs each | `c56b0176` | `5758b571` |
| --- | --- | --- |
| Thousands of quotes an hour, saturated | 1,651; 1,745; 1,705 | 1,594; 1,530; 1,514 |
| Core-ms a quote then: workers | 52.2; 52.0; 51.1 | 55.6; 57.7; 56.7 |
| Storing a quote at about 170,000 an hour, ms | 27; 29; 28 | 38; 39; 41 |
| p99 then, ms | 273; 260; 288 | 258; 274; 333 |

The median is 10% lower again. The storing stage now includes the key's check. The share of each fix was not isolated, and the two tables are from separate runs, so their columns do not compare.

`16d2af2c` adds estimator method 11, a directory read before each quote is stored, and further fixes:

| Three runs each | `e1573311` | `16d2af2c` |
| --- | --- | --- |
| Thousands of quotes an hour, saturated | 1,123; 1,319; 1,554 | 1,092; 1,433; 1,357 |
| Core-ms a quote then: workers | 61.0; 59.0; 56.0 | 66.2; 58.7; 63.5 |
| Storing a quote at about 170,000 an hour, ms | 41; 37; 40 | 58; 58; 59 |
| Median latency then, ms | 162; 140; 140 | 179; 157; 165 |

A quote takes about 20 ms longer, all of it in the storing stage, which has that read. The throughput differs by less than its spread: the host delayed the processors in the first three runs.

### Settlement

`python -m benchmarks.settlement --seller-count 8 --max-seller-rows 20000 --client-counts 1 8 --worker-count 4` ran alternately on an idle 32-core AMD EPYC machine, with three replicas.

| Three runs each | `4a562861` | `e1573311` |
| --- | --- | --- |
| One client, 30 payments: median, s | 0.59; 0.58; 0.63 | 0.67; 0.65; 0.60 |
| p99, s | 0.87; 0.94; 1.03 | 5.01; 0.99; 0.95 |
| Eight clients, 48 payments: median, s | 0.83; 0.76; 0.78 | 0.80; 0.98; 0.84 |
| p99, s | 1.51; 2.02; 1.24 | 1.38; 1.56; 1.27 |

The median of the medians rose by 0.06 s in both cases, and the ranges overlap. The cause of the one p99 of 5 s was not examined.

## All fixes of 0.5.0

The same commands ran alternately with `4a562861` on an idle 32-core AMD EPYC machine. The throughput is that of `3808eeca`, and the settlement that of `b345c6b6`.

| Three runs each | `4a562861` | 0.5.0 |
| --- | --- | --- |
| Thousands of quotes an hour, saturated for 15 s | 1,574; 1,712; 1,608 | 1,173; 1,290; 1,334 |
| Core-ms a quote then: workers | 48.5; 48.7; 49.7 | 65.6; 64.2; 61.7 |
| Median latency at about 170,000 an hour, ms | 133; 127; 118 | 176; 164; 174 |
| p99 then, ms | 269; 253; 254 | 347; 341; 309 |
| Settlement, one client: median, s | 0.59; 0.59; 0.60 | 0.59; 0.61; 0.67 |
| p99 of its 30 payments, s | 1.03; 1.01; 1.05 | 3.12; 2.85; 3.74 |
| Settlement, eight clients: median, s | 0.77; 1.37; 1.49 | 0.80; 0.81; 0.83 |
| p99 of their 48 payments, s | 2.65; 3.52; 4.20 | 1.28; 1.44; 1.40 |

**The median throughput is 20% lower,** and a quote takes about 45 ms longer: 30 in storing it, and the rest in its valuation. The median settlement is unchanged, but one client's slowest payment takes about 3 s instead of 1 s.
That cause was not examined. The host delayed the processors in the last two runs of `4a562861` and the last of 0.5.0, so the figures for eight clients show no gain.
