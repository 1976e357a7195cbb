# Centered training sets shared a lineage

**Found by.** An independent model tester of the fixes to consent and purchases. No release had it.

**Symptom.** Any two mean-centered tables of one shape were one lineage, so the second got `already_purchased`.

**Cause.** A training set was identified by its columns' means alone.

**Fix.** The summary also has the mean of a cosine of each column's standard scores, which centering and scaling do
not equalize.

**Test.** `test_summaries_of_independent_standardized_tables_differ`.

**Cost.** None measured. The summary has half as many columns, and so the same size.
