# A delivered logistic model can be within 1% of its pilot

**Found by** a model's review of [loosened tests](../loosened-tests.md). **Not fixed.**

**Symptom.** In 2 of 40 draws of the privacy noise, a combination of the delivered and the free models was within 1% of the seller's linear pilot.

**Cause.** Only the sketch's model separates the two, and its fitted weight can be near zero.

**First attempt.** [Noise of 2%](../undetected-cheats.md#further-attempts) left 16 of 40 models below their quoted score.

**Second attempt.** Add noise of 1.5% of the weights' norm, and redraw it until the validation score is at least the quoted one. That took a median of 1 draw, and at most 18.
The least distance rose from 0.7% to 1.7%, and the mean accuracy on test rows changed by under 0.01 points.

It would pass the test, but it protects nothing: 99.7% of the predictions are unchanged, so the buyer still has the pilot's function. It would also end the equality of a logistic quote's
figures with the delivered model's, so it was not kept. The patients' protection is the pilot's own privacy noise, which holds even if the pilot is published.

**Test.** The expected failure `test_a_delivered_linear_model_differs_from_the_pilot_by_one_percent`.
