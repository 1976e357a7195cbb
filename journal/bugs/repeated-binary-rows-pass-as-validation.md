# Repeated rows of a few binary features passed as a validation set

**Found by** an independent model tester of the fixes to the input readers.

**How it showed.** 200 rows of 16 binary features were repeated eight times and then split. The task was accepted.

**Cause.** [Copies of discrete rows](discrete-copies-pass-as-validation.md) counted only if no other row was near them.

**Fix.** They also count if their multiplicities cannot be chance. For independent rows of any distribution, a row's count is about Poisson, and k is less likely than
k - 1 and k + 1 together. A sign test refuses a peak at k. It omits rows whose counts in the two sets have a common divisor, which a split by patient gives.

**Test.** `test_oversampling_of_a_few_binary_features_is_refused` and `test_rows_that_are_repeated_after_the_split_are_accepted`.

**Cost.** Four counts over the rows' IDs, only if over 1% are copies. Not timed.

**Open.** Random draws from 200 such rows are exactly an independent sample of a population of 200 kinds, so no test of the rows can tell the two apart.
`test_random_oversampling_of_a_few_binary_features_is_refused` is an expected failure.
