# Releasing the mixture from a seller's node

[The mixture](release-designs.md) lowered the simulated estimate's error offline. A product release also needs accounting, patient units,
retries, erasures, restores and upgrades. Only the chosen options were built; the others were rejected by the arguments below.

| Question | Chosen | Rejected |
|---|---|---|
| Its identity | The ID of its generation's linear pilot. Withdrawals, large erasures and copied segments then need no new rule | An entry in the evidence log: every node indexes that, and profiles depend on its version |
| Its cost | Planned with the pilots and kept in their result, so it returns with the seller's copy after a restore | A share of the budget after the pilots: that cannot tell a listing of 0.3.0 from a new one |
| A listing of 0.3.0 | 12% of its remaining pilot budget | 17%: its pilots were credited as auditable with 75% of the remainder, and 0.83 × 0.88 after one audit is less |
| When to charge | Before reading a record, for at most four attempts | With the stored answer, as for a round: the duration depends on noisy counts, so an exchange could interrupt and time it at no cost |
| An unsent answer after an erasure or a restore | It becomes empty | Computing it again: the disk may be a backup from before it was sent. Charging again: the seller might then not afford an audit |
| A patient's rows | Training's padded sampler, with as many rows for each patient as keep the table within 60,000 | Weight 1/n on all rows: sampling them for the clustering would leave 6,000 patients of 100 records the weight of 600 |
| Later batches of listed patients | Not read until they have a segment | Reading them as pilots do: withdrawing such a batch ends no segment of the mixture |
| The process | Its own worker, which exits at once | The request worker: audits would wait behind it |

The offline mechanism returned unrounded floating-point sums. It now rounds them to the public grid, as training does.

## Cost

One run of `python -m benchmarks.seller.engine --row-counts 20000 200000 --width 768`, on three cores that cluster tests were also using:

| Rows | Mixture | Its peak memory, with the mapped table | Ingestion and enrollment |
|---|---|---|---|
| 20,000 | 4.9 s | At most 226 MiB, which the benchmark reports for its small jobs too | 5.6 s |
| 200,000 | 25 s | 632 MiB, of which the table's files are about 320 | 38 s |

## Left open

- Nothing was profiled. The mixture's effect on a cluster's errors, and its value at an upgraded listing's rho of 0.045, were not measured.
- A generation that only stored counts make due pays for a mixture of the same listed rows.
- A mixture's components weigh patients equally, where pooled training weighs records equally.
- A dropped mixture stays in the exchange's store, as a dropped pilot does. Nothing loads it.
- Records of release 0.1.0 enter with residuals of zero until `assign-ids` supplies them.
- The mixture uses ordinary BLAS products, unlike training. Its sensitivities assume that a row's rounding does not depend on the other rows' values.
- `epsilon_after_pilots` stays an upper bound beyond 200,000 patients, where the pilots cost less.
