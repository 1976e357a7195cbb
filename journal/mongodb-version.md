# MongoDB 7.0 or 8.0

## Problem

MongoDB's lifecycle page gives 31 August 2027 as the end of life of 7.0, under eight months after the
first release. conda-forge offers 7.0.34, 8.0.23 and 8.3.7. We wanted 8.0 as the default if every user
could install it, it passed the store's tests, it opened 7.0's files and it was no slower.

An earlier review had ruled 8.x out from public reports, without running it: its builds were said to
refuse Linux 6.19 and later (SERVER-121912). That was only partly right.

## What we measured

8.0.23 on Linux 7.3 with glibc 2.36:

| Check | Result |
| --- | --- |
| `tests/store` and `tests/ledger/test_service.py` | All 166 pass |
| Rolling upgrade from 7.0.34 and back, at 20 payments a second | No copy of the data was needed, and the ledger verified with all 560 payments |
| Start in the default environment | Starts |
| Start with `GLIBC_TUNABLES=glibc.pthread.rseq=0`, which MongoDB's own images set | Refuses, even `--version`: "Linux kernel versions 6.19 and newer has a known incompatibility" |
| Installed size | 463 MB against 388 |

So the check depends on the allocator's per-CPU caches, which are off as long as glibc claims the
kernel's restartable sequences. An older glibc does not claim them, so we expect an older container
image on a new kernel to be refused too. We did not run one.

Alternately, three runs each, at a load average of 35 to 40:

| | 7.0.34 | 8.0.23 |
| --- | --- | --- |
| `benchmarks.ledger.throughput --seconds 8`: payments a second | 793, 670, 838 | 792, 925, 599 |
| `benchmarks.ledger.quote_cost`: the replicas' core-ms a quote | 10.5, 12.9, 9.3 | 14.0, 15.5, 12.5 |
| The same: median latency, ms | 139, 83, 176 | 60, 53, 100 |

## Decision

7.0.34 stays the default, and `mongod_path` now also accepts 8.0. It answers sooner, but costs 20 to 34%
more processor time in each pair, about 3 ms of a quote's 127, and processor time bounds the headline.
More important, its maker calls this build incompatible with current kernels, and it runs on them only
through a default of glibc. That is a worse start than a supported server with a tested way forward.
8.3.7 was not run.

Reports say that later 8.0 builds refuse only kernels before 7.0.14 (SERVER-125742). Make one the default
when conda-forge has it, and before September 2027. Then repeat `benchmarks.ledger.recovery`, which has
not run on 8.0: `heartbeatIntervalMillis`, `oplogNetworkTimeoutBufferSeconds`,
`oplogFetcherSteadyStateMaxFetcherRestarts` and `replSetStepUp` are not supported for tuning.
