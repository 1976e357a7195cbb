# Intervals missed with few rows for each feature and wrong labels

**Found by** the calibration's report on real embeddings of 768 and 2,048 features, and an independent model tester who saw an exact ranking entry of -0.1 whose quote was -8.5.

**How it showed.** For 2,000 rows of 768 features with a quarter of the labels shuffled, the true gain was -28. The quote's interval ended at -23.6, and the ranking's at -15.4.

**Cause.** No input said that the seller errs more than the validation rows do. A ranking's screening estimate reads no label counts at all, since they are unproven.

**Fix.** That ratio, times the model's capacity and the scaling law's loss, is a [new defect](../overfitting-terms.md). An exact ranking entry's interval now always spans its quote's.
Its gain and the order are unchanged. Held-out logistic coverage went from 88 to 96%.

**Still open.** A [defect for screening](../hidden-gains.md) raised the coverage of MLPs' approximate entries only from 78 to 81%.

**Tests.** `test_logistic_interval_holds_with_few_rows_for_each_feature`. `test_approximate_mlp_ranking_interval_holds_with_few_rows_for_each_feature` is the expected failure.

**Cost.** Each exact entry computes a final estimate: about 1 ms for logistic regression, and 14 ms for an MLP on 512 features. Approximate entries still read no label counts.
