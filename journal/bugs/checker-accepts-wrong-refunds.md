# The fault checker accepted wrong refunds of outdated quotes

**Found by.** An independent model tester of the fixes to consent and purchases.

**Symptom.** For an outdated quote, the checker accepted a refund of 99,999 of 100,000 cents, and any free gain if the
quote was issued during a delivery.

**Cause.** Its rules were relaxed further than repricing at delivery requires.

**Fix.** The free gain must be the best of the task's own and of the buyer's kept models; with a model of another task,
at least that. A fully refunded purchase outdates no quote that did not know it. A sold line costs at least the smallest
priced gain.

**Limit.** The refund still has only bounds. The new priced gain depends on the fit's optimism and on purchased
evidence, which no client sees. The purchase tests compare exact totals with a sequential buyer's.

**Test.** `tests/faults/test_checker_repricing.py`.

**Cost.** None to the product.
