# Independent tables with correlated features counted as copies

**Found by** an independent model tester of the comparison across schemas, on simulated sketches of one site with 64 features, 6 classes and 20,000 rows. It was not repeated on a cluster.

**Cause.** The test of the class means assumed isotropic sampling error. With 3 underlying directions, its ratio varied two to three times as much as assumed.
Across schemas, denoising towards a more dispersed reference set also overstated the sampling error.

**Fix.** The significance accounts for the smaller of the two tables' anisotropies. Nothing changes up to an anisotropy of 2. Across schemas, the released trace bounds the sampling error.

| Rows | Reference set | Schemas | Honest pairs that matched, before and after | Exact copies found, of 10 |
| --- | --- | --- | --- | --- |
| Rank 3 | Alike | One | 15 and 0 of 276 | 10 and 10 |
| Rank 3 | Isotropic | One | 53 and 0 of 276 | 10 and 4 |
| Rank 3 | Alike | Two | 6 and 0 of 400 | 10 and 10 |
| Rank 3 | The second is isotropic | Two | 30 and 0 of 400 | 10 and 0 |
| Isotropic | The second is six times as dispersed | Two | 2 and 0 of 400 | 10 and 5 |

**Cost.** The last column: a copy of such rows can be sold. The test for a seller's repeated segments uses the same limits. A later tester found no published rate changed, because those tables' anisotropy is under 2. [Exact copies are found again](exact-copy-of-low-rank-is-sold.md).

**Tests.** `tests/valuation/evidence/test_correlated_features.py`.

## A failed job blocked every schema's snapshot

The comparison across schemas tolerated only `numerical_failure`. A worker's exception or crash on one table failed each refresh of both schemas. That table is now left out of
the comparison: `test_failed_job_on_a_table_blocks_no_snapshot`. A [later fix](damaged-sketch-blocks-every-schema.md) retries it, and tolerates a damaged sketch.
