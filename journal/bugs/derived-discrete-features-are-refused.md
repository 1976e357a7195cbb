# A task with features derived from a few categories was refused as oversampled

**Found by** an independent model tester of the fixes to the input readers.

**How it showed.** Independent rows of four small integers with their products, shares or embeddings were refused, although release 0.4.0 accepted
them.

**Cause.** [The test for discrete copies](discrete-copies-pass-as-validation.md) counts differing features, and one variable changes several.

**Fix.** Copies are also put down to chance if the sampled distinct rows fill a quarter of the value combinations of features that determine the
others. A collision probability of those features was tried first, and accepted oversampled sparse rows.

**Test.** `test_features_derived_from_few_discrete_variables_are_accepted` and `test_oversampling_of_sparse_rows_is_refused`.

**Cost.** One sort of 1,000 values for each feature, only if over 1% of the rows are copies; not timed. Derived features with over 4,000 combinations
can still be refused.
