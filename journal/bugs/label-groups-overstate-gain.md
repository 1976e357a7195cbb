# Label groups overstated a logistic gain

**Found by.** An independent model tester of the clients.

**Symptom.** With 100 classes in 2 to 10 random groups, a logistic gain was 6 to 10 points too high in 16 of 16 tasks: 14.7 for a true 4.2.

**Cause.** The surrogate was within 1.3 points. But the teachers also vote, and they score a group by the sum of its classes'
probabilities. They were 18 to 48 points more accurate than any linear boundary between the groups. The corpus's grouped markets that I
measured average 6 points or less.

**What failed.** Replacing the teachers by the surrogate. The row model expects their usual advantage, so accuracy on grouped
Fashion-MNIST was then 0.7 points low, and covered 42 to 58% of the time instead of 100%.

**Fix.** For a logistic task with label groups, the teachers' logits are blended with the surrogate's until they are at most 8 points
more accurate. I tried 4 and 7; with 4, the coverage of a 114-class real market fell to 86%.

**Test.** `test_logistic_gain_is_that_of_a_linear_boundary_between_label_groups`: an error of 0.5 or less, from over 4.
The tester's mean error is now 0.5 points.

**Cost.** Up to ten further passes over the validation rows for each such estimate.
