# A table with very large rows was quoted like a clean one

**Found by.** An independent model tester of the estimates.

**Symptom.** With features 10 times too large, a seller was quoted 13.3 points (12.0 to 14.5) for scikit-learn's -1.8.
With 1% rows of noise at 30 deviations, it was quoted 13.3 for 7.5.

**Cause.** A node clips each row to the table's norm and keeps no more. Sketches, pilots and deliveries use only clipped
rows, so the delivered model was as good as quoted. But `predicted_gain` is defined on the clinic's records.

**Fix.** The two defects need different evidence.

- *Scale.* If all rows were clipped, the trace of the audited second moments is at its bound. The final interval then
  widens by half the score, times the share of the loss in such segments. The same seller now gets 13.4 (-27.0 to 30.5).
  This needs no new release, and applies to existing listings. Prices do not read it, since they are for the clipped rows.
  A first version also widened 38 of 235 honest sellers of the corpus, whose sites have large offsets. Their means are nearer to zero
  features than the reference set's, and a larger scale does the opposite, so such tables are now exempt: 0 of 235. So are
  tasks whose validation rows are as large.
- *Outliers.* No private release can show a few rows, so `add` refuses a file in which they would matter, and names them.
  At first it compared the file only with itself. Refusing or dropping rows by their norm in table units was rejected: the exchange
  chooses the transform, and could make the failure of `add` depend on one record. A first version refused sparse
  tables, so each row's largest tenth of standard scores is capped.

**Still open.** An earlier release's directory holds no norms: a file with outliers and one with those rows scaled down gave
the same table, so nothing can tell them apart. Adding the export again warns. Also, the test ignores correlations.
On `dermatology`, 1% independent noise of 3 to 5 deviations passes it, and the quote is about 4 points too high.

**Test.** `tests/seller/test_extreme_rows.py`, `tests/valuation/test_saturated_tables.py`,
`test_interval_holds_for_a_seller_with_large_row_norms`.

**Cost.** `add` reads its file once more. A sketch cannot tell 1.5 times the scale from 10 times, so an honest table whose
rows are all clipped can get the wide interval too. Of 45 sites in each of five synthetic families, 4 in `spherical` got a part
of it. All 225 got it at 10 times their scale.

## The first test of `add` was both too strict and too weak

**Found by.** An independent model tester of the estimates' fixes.

**Symptom.** Clean counts with log-normal row totals were refused (1,047 of 20,000 rows), although the reference set was alike and
the quote was right. Extreme rows passed if they began the file, had their own file, or were 85% of it: 8.7 (7.8 to 9.6) for -13.4.

**Cause.** The only unit was the file's lower quartile of distances from class medians, which came from each class's first 128 rows.
A file alone cannot show whether its tail is ordinary, or which of two scales is the market's.

**Fix.** A row is extreme if it is large both for the node and for the reference set, from its class median or from zero.
Medians come from a uniform sample. The node's unit of magnitude is the first percentile of the class, reduced to the scale of earlier files,
which the rounded quantiles of their token scalings give. So nothing new is stored. Still no row is projected: the transform contributes
two norms, rounded to powers of √2, which only raise the units. The exchange can thus neither tune a threshold to one record
nor get a homogeneous table refused. A first attempt read only `column_scales`, which a schema without dropped columns lacks.

A first file that is wholly too large is accepted, since its sketch would be saturated. While that batch is stored and uncommitted,
an ordinary file is refused, because one segment of both is not saturated.

**Still open.** That last test is skipped for sparse tables, whose token scaling has no unit. The tester also found an honest `histogram` seller,
at 1.4 times the reference set's scale, with an interval of ±17 points. Its sketch's trace is 1.7% below the bound. At 1.1 times its features that is 1.3%,
at 10 times 1.1%, and the noise is 0.16%. A tighter limit would only move the boundary, so the interval stays wide
(`test_moderately_larger_scale_keeps_a_narrow_interval`). A fix needs a new private release of the rows' norms.

**Test.** `tests/seller/test_extreme_rows.py`.

**Cost.** Features are no longer standardized, so a defect in only the small-unit columns of a table is harder to see. With 1% of rows at 10 times the scale,
or of noise at 10 deviations, files are now near the limit (0.5 to 1.9 times it, before 1.1 to 5.1). Counts with a log-normal sigma of 1 or more can still be refused.
No site of the five synthetic families or of the real embeddings reached 1% of the limit.

The tester found the needlessly wide interval for 1 of 192 generated sellers.

## Token scalings misjudged a batch's scale, and short files escaped

**Found by.** An independent model tester of the clinic's files.

| Symptom | Cause | Test |
| --- | --- | --- |
| With 3 measurements near 100 and 37 rare flags, a clean second file was refused | A token scaling gives each column without a spread the median scale of the others | `test_first_batch_with_rare_flags_beside_large_measurements_is_not_extreme` |
| A standardized first file passed beside features of 0.01: 8.8 (7.9 to 9.7) for a true -13.2 | Scales of 1 were taken for a sparse table's | `test_standardized_first_batch_is_extreme_beside_small_features` |
| Of two extreme files, only the first had to be erased | Only batch 1 was compared | `test_refusal_names_every_batch_on_a_larger_scale` |
| After 1,000 committed rows at 255 times the scale, 19,000 ordinary ones were quoted 8.2 (6.7 to 9.8) for -15.3 | A saturated segment widens the interval only by its share of the rows | `test_committed_batch_on_a_larger_scale_refuses_ordinary_files` |
| 250 files of 40 rows, each with one extreme row, passed: 8.4 (7.4 to 9.5) for 3.8 | Each file had the allowance of 1,000 rows | `test_short_files_share_one_allowance_of_extreme_rows` |

**Fix.** Each batch now stores its new rows' mean magnitude and mean excess, both rounded to a power of √2. A file is compared with every stored
batch, and its extreme rows count towards one allowance for the whole table.

**Cost.** Two numbers for each batch. They outlive an erasure, so erased extreme rows still count, but only against a file that has such rows itself.
Batches of 0.2.0 have neither.

## Two attempts to read the scale from the sketch

Both used the market of the expected failures: 10,000 rows of 12 Gaussian classes and 32 features. The headroom is the share by which the sketch's trace is below its bound, as the mean of 20 draws of the noise.

**Extreme rows.** The attempt was to detect them by their headroom. With 1% of the rows replaced by noise:

| The noise's deviation | Headroom | Quote | True gain |
| --- | --- | --- | --- |
| No such rows | 30.9% | 20.0 (18.6 to 21.6) | 19.9 |
| 3 | 30.5% | 19.8 (18.4 to 21.4) | 20.0 |
| 30 | 30.5% | 19.8 (18.4 to 21.4) | 12.4 |
| 100 | 30.5% | 19.9 (18.5 to 21.4) | -2.3 |

It failed. The headroom's noise is 0.3 points, and a clean table at 1.01 times the scale has 29.6%. Even a perfect detector would see the same clipped rows for a harmless table and a harmful one.
An interval for all four needs a width of 22 points, for every ordinary table.

**A larger scale.** The attempt was a smaller `unbounded_loss` for saturated tables. At 1.8, 2.5, 4, 10 and 100 times the scale, the headroom is 1.05 to 1.07%, with a noise of 0.37 points. The true gains are 19.2, 18.0, 11.9, -13.0 and -34.2.

| Share of the score | Interval at 1.8, 10 and 100 times, within 0.2 points |
| --- | --- |
| 0.5, as shipped | -11.7 to 21.3 |
| 0.25 | 3.1 to 21.3 |
| 0.1 or 0 | 8.5 to 21.3 |

Each narrower interval misses the table at 10 times the scale by 16 points or more, and none reaches the test's 12 points. Even the shipped one misses at 100 times. Both bugs need a private release of the rows' norms, so nothing changed.
