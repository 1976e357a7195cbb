# One probability of -0.001 turned a column into logits

**Found by** an independent model tester of the buyer's commands.

**How it showed.** 1 minus a sum of rounded probabilities moved the threshold from 0.5 to 0, and the quote signed 55.8 for a true 75.0. One column of log probabilities gave 81.6 for 88.25.

**Cause.** Any negative value meant logits.

**Fix.** Scores that leave the range from 0 to 1 by at most 0.05, and by a tenth of their maximum, are refused. Up to 1e-6, they are clipped. A single column without a positive value is refused if
it exceeds the logarithm of 0.5, because only then do its two readings predict different labels.

**Tests.** `test_slightly_negative_probability_makes_no_logits` and the test after it.

**Cost.** True logits in those ranges must be converted to probabilities.
