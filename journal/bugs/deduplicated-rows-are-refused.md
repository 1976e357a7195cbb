# A task is refused because its training rows were deduplicated

**Found by** an independent model tester of the fixes to the input readers. **Not fixed:** the attempt accepted tasks with copies.

**How it shows.** Independent rows of 10 binary features are refused as copies after `drop_duplicates` on the training set.

**Cause.** The test assumes a random split of all rows. After deduplication, equal rows are in both sets far more often than within the training set.

**What was tried.** If the training rows were equal at most half as often as the validation rows, the latter's own rate bounded the overlap that chance explains.
In a simulation, that lowered the refusals of honest tasks from 174 to 46.

**Why it was reverted.** Copies that are drawn with replacement raise the validation rows' own rate, and so their own bound. A second model tester found about 100
simulated tasks with 6 to 20 binary features that had been refused and now passed. A random forest's validation accuracy was 6 to 41 points above its
accuracy on new rows, such as 89.2 for 64.4 with 20 features. A quote would sign that baseline.

**Tests.** `test_binary_rows_are_accepted_after_the_training_rows_are_deduplicated` is an expected failure. `test_draws_from_deduplicated_training_rows_are_refused` fails with the attempt.
