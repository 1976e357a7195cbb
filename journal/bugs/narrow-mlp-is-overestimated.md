# An MLP of 16 hidden units was quoted too high

**Found by.** An independent model tester of the quotes' fixes.

**Symptom.** On the `histogram` family, accuracy was quoted 20.6 points (16.5 to 24.6) for a true 14.0, and 4 of 6 intervals missed.

**Cause.** The surrogate has the task's width, and was within 2 points for large sellers. But the teachers have 128 units, and also vote. The constants
have no task below 32 units, where width seldom limits the gain. At 16 units, the error was about a third of the teachers' advantage over the logistic
surrogate. Data without such an advantage, such as Fashion-MNIST's embeddings, had no error.

**Fix.** `estimation/narrow_network.py` subtracts 36% of that advantage at 16 units, and none from 32, and widens by half as much.
On eight sources, with sellers of 10,000 and 40,000 rows, for accuracy, balanced accuracy and AUROC:

| Hidden units | Intervals that hold, of 48 | On a new seed | Bias there | MAE |
|---|---|---|---|---|
| 16 | 35 → 46 | 41 → 47 | 1.9 → -1.0 | 2.2 → 1.6 |
| 24 | 45 → 48 | 44 → 45 | 0.1 → -1.1 | 1.7 → 1.7 |

**Test.** `test_narrow_mlp_is_not_quoted_the_gain_of_a_wide_pilot`.

**Cost.** Half a point of half-width at 16 units. Wider MLPs and all prices are unchanged.

That fix was too strong [for few classes](narrow-mlp-with-few-classes-is-underestimated.md), and has other factors now.
