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
  It compares the file only with itself. Refusing or dropping rows by their norm in table units was rejected: the exchange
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
