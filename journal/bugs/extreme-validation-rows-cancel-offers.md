# Three extreme validation rows cancelled an offer

**Found by.** An independent model tester of the estimates.

**Symptom.** With 3 of 3,000 rows at 1,000 deviations, a price of 30,000 cents became `no_gain`. At 100 deviations it
fell to as little as 16,000.

**Cause.** One row's log loss is unbounded, so those rows decided the weights of every stack. They also entered the mean
on which an MLP pilot is linearized.

**Fix.** A stack scales a row's logits towards zero if their deviation is over 5 times the 90th percentile's. That alone
gave 26,000 to 28,000 cents. Linearizing, and merging classes, without such rows gives 29,000 to 30,000. Scores still
count every row.

**Test.** `test_three_extreme_validation_rows_hardly_change_the_price`.

**Cost.** None measured: 100 ordinary in-process quotes on four families kept their gains and prices under the stack's
change, and took the same time in one run. The reported `distance` still follows such rows.
