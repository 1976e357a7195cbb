# Where the time goes

One run of the main job at `b74a1788`, on one idle machine with 32 cores, which is the largest that was available. It has 400 sellers of 20,000 rows and 64 features:
the market of 768 features needs 150 GB of disk. Every process ran on that machine, so the phases count sellers and requests instead of machines, and all traffic is on loopback.

```sh
benchmarks/load/campaign.sh prepare DIR --max-rows 20000 --seed 6
benchmarks/load/campaign.sh periods DIR --rate 500000 900000 2500000 --seconds 5 120 20 \
    --drain-seconds 10 --processes 8 --task-name t --seed 1
```

The shares of the cores are samples of `/proc/stat`. Sending is part of the kernel's share. No request got a wrong answer.

| Phase | Time | The limit, and how it is counted | Half, 90% and the last; or the median and p99 | The cores | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Enrollment of 400 sellers | 178 s | 143 s: its 4,577 core-seconds on 32 cores. The sellers' workers used 3,189, their nodes 445, the exchange's workers 441, the replicas 263 and the nodes 206 | 158, 174 and 178 s. The tail is 4 s | In the first 20 s, 77% idle. Until 160 s, 73 to 94% computing, 4 to 8% in the kernel, and at most 1% waiting for the disk | All sellers share the busy cores, and end together. Single sellers were not examined |
| Quotes, 901,000 an hour for 120 s | 889,000 an hour, none refused. 81 core-ms each: the workers 66, the replicas 6 and the nodes 5 | 6 ms of matrix products, or 19 million an hour. At 81 core-ms, 1.42 million | 195 and 935 ms | 60% computing, 3% in the kernel, 35% idle, and no wait for the disk. On average a quote waits 34 ms for its selection, 100 for its valuation and 84 for its storage | Not examined |
| New tasks, in that period | | Not counted. Their first ranking takes 0.3 s in one process | 1.2 and 3.8 s | The same | Not examined |
| Settlements, 10 in that period | | Not counted | 0.97 and 1.36 s | The same | Too few for a tail |
| Quotes, 2.3 million an hour for 20 s | 1.33 million an hour, with 1,994 unfinished | 1.42 million, as above | 3.1 and 22 s | Not recorded | They waited in the overload's queue |

Both periods are shorter than five minutes, so neither is a sustained rate.

## What stands in the way

The saturated cluster is within 7% of what its cost for each quote allows, so the cores are busy, and only less work for each quote would help.
That cost is 13 times the matrix products. In one process a quote takes 30 to 33 ms, mostly in the interpreter and in passes over the validation rows, and
[twice that in a busy cluster](narrow-quote-cost.md). Enrollment is within 1.25 times its own computation, whose least amount was not counted.
