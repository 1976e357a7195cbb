# A sold mix can have a negative offered gain

**Found by** an independent model tester of recorded histories, in 1% of sold quotes. It is still open.

**Symptom.** A quote stated an `offered_gain` of -1.4, and charged for 2.0 points.

**Cause.** The screening estimate decides the sale and caps the price. The quote states the final estimate, which adds the
MLP surrogate and the sellers' label counts. In the test's case, they are 1.5 and -1.8, and the final one is -2.0 without
label counts.

**Why it is not fixed.** The price is still at most the delivered model's measured margin, or the reserve. In the
test's case, a refusal would withhold a model that gains 2.9 points on new rows and costs 0.7. Letting the stated estimate
veto or cap a sale would pay a seller for forging its label counts. A third estimate, with the surrogate and without the
counts, would run the slowest step for each finalist of a search, and could still differ from the stated one. I built neither.

**Test.** `test_seller_with_a_negative_offered_gain_is_not_sold` is an expected failure.
