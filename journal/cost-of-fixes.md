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
