# A task was refused because its training rows were deduplicated

**Found by** an independent model tester of the fixes to the input readers.

**How it showed.** Independent rows of 10 binary features were refused as copies after `drop_duplicates` on the training set.

**Cause.** The test assumes a random split of all rows. After deduplication, equal rows are in both sets far more often than within the training set.

**Fix.** If the training rows are equal at most half as often as the validation rows, the latter's own rate bounds the overlap that chance explains. Draws from the
training rows meet that bound too, so a quarter of the validation rows must be new, or one if the rows fill their space. Without that, and without a minimum of 40 equal
pairs, validation sets that were half copies passed.

**Tests.** `test_binary_rows_are_accepted_after_the_training_rows_are_deduplicated`, `test_draws_from_deduplicated_training_rows_are_refused`.

**Cost.** In a simulation with 4 to 20 binary features and 600 or 2,500 training rows, 46 of 174 formerly refused honest tasks are still refused. Of 616 refused tasks with copies,
19 now pass: 14 whose training rows have every combination, so that any row is a copy, and 5 with 10 or 14 features.

**Open.** With few equal validation rows, nothing shows how often rows are equal by chance.
