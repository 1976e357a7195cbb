# Five years of appends and erasures

These runs predate release 0.3.0 and the later fits of the estimator.

[The audit protocol](../docs/internals/audit-protocol.md#segments) has the protocol for appends and erasures, and the [clinic's guide](../docs/guides/clinic.md#add-later-exports) the commands.

## Five years

`dermatology` clinics use `lattice seller` on a cluster, with default privacy. Each adds 500 rows a week, erases 60
patients, corrects 50 labels and meets 11 purchasers. One changes its camera in week 78.

```sh
python -m benchmarks.changing_tables DIR --seeds 901
python -m benchmarks.changing_tables DIR --seeds 902 903 904 --clinics small new-camera medium
```

A cell compares 48 quotes (12 for the largest clinic) with those of a fresh enrollment of the same table: the **ratio of the MAEs**,
whose target is at most 1.5, and the **share of the price**, at least 80%. The truth includes buffered rows.

| Initial rows | Year 1 | Year 3 | Year 5 | Before a pilot | Fresh against fresh |
|---|---|---|---|---|---|
| 20,000 | 0.99, 101% | 0.74, 91% | 0.69, 92% | 0.64, 89% | 0.88, 98% |
| 40,000 | 1.26, 105% | 0.90, 97% | 0.97, 99% | 0.93, 96% | 0.89, 102% |
| 500,000 | 0.94, 98% | 0.93, 101% | 0.97, 104% | 0.97, 102% | 0.97, 97% |
| 40,000, new camera | 1.14, 103% | 0.71, 93% | 0.95, 95% | 0.78, 94% | 1.05, 102% |
| All: MAE in points, changed/fresh | 0.70/0.64 | 0.60/0.75 | 0.71/0.82 | 0.61/0.76 | 0.70/0.75 |
| All: coverage of 90% intervals | 99%/99% | 100%/99% | 97%/99% | 98%/100% | 100%/99% |

Of the 52 single-seed cells, two miss the ratio (1.52 and 1.68), and one of a barely sold clinic keeps 43% of the price.
Ratios fall below 1 partly because fresh quotes are 0.6 points too high here. The intervals are
too wide. All 132 purchases were delivered, no audit failed, and the highest epsilon was 9.29 of 10.
These are single runs of `10458af`, each about 25 minutes on a shared 32-core server. Real embeddings were
[only simulated](pilot-continuation.md): after five appends, a delivered MLP gained 0.9 points less than from a fresh enrollment.

## Cheats

`python -m benchmarks.changing_tables.cheats` simulates a seller with 20,000 real rows in 12
`dermatology` markets, without proofs. The target is at most 1.1 times the earnings of an honest twin with the same noise seed.

| Strategy | Earnings over the twin's | 95% interval |
|---|---|---|
| The smallest segments, with copies as spare rows | 0.97 | 0.92-1.02 |
| The same rows in five segments | 1.00 | Always detected |
| Four more segments, each of jittered copies of another quarter | 1.00 | Always detected |
| The same, of random quarters | **1.31** | 1.21-1.38 |
| Jittered copies within one segment | **1.45** | 1.34-1.52 |
| The best of 32 sketches, by a colluding buyer's quotes | 1.00 | 0.98-1.03 |
| Generated rows, with the real ones erased | 0.83 | 0.71-0.98 |

**Undetected jittered copies miss the target.** A seller that repeats its records gives up their privacy, so its pilots have less
noise and deliver a better model. [No test that we tried](segments.md#overlapping-segments) separates it from an honest, larger seller.

An update to avoid an audit earns nothing: the payment is voided, and the successor must answer the same seed.
