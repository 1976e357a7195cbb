# The fault checker accepted wrong refunds of outdated quotes

**Found by.** An independent model tester of the fixes to consent and purchases.

**Symptom.** For an outdated quote, the checker accepted a refund of 99,999 of 100,000 cents, and any free gain if the
quote was issued during a delivery.

**Cause.** Its rules were relaxed further than repricing at delivery requires.

**Fix.** The free gain must be the best of the task's own and of the buyer's kept models; with a model of another task,
at least that. A fully refunded purchase outdates no quote that did not know it. A sold line costs at least the smallest
priced gain.

**Second fix.** That still accepted a price of 0.2 points for any margin. The new priced gain is the least of the quoted one,
the margin and the cap. `checker/repricing.py` now requires that least value, less one point, where the history shows all three:

- The margin is the realized less the free gain, for a logistic model without a job, if an earlier model of the task has all owned evidence.
- The cap is at least the priced gain of a quote for one sold seller alone.

The statements give each seller's refund, so only a line that was kept in full excuses a lower total. Six histories
had 69 outdated quotes that sold a line. For 32 the bound rose above 0.3 points, and none of those used over 0.1 of the tolerance.

**Third fix.** Another independent model tester showed that only a payment's total refund was checked. Now:

- Each seller of a quote that is not outdated must refund its own share.
- A line must be refunded in full if an earlier payment bought its commitment and pilots for the same task.
- The model of an earlier outdated quote counts as having all owned evidence, and an unchanged mix keeps its quoted cap.

Twenty histories had 135 outdated quotes that sold a line, and no violation. The bound is above 0.3 points for 95, instead of 75.
The check of 0.2.0 rejects 19 of them, in 12 histories. In six, a sold line already costs its quoted amount, which cannot rise.

**Limit.** Otherwise the bound stays 0.2 points. The check of 0.2.0 took every margin as exact and ignored the cap, which
repricing does not promise. That check would reject right prices: on 300 validation rows, a new quote prices a delivered
margin of 6.7 points at 6.2. The purchase tests compare exact totals with a sequential buyer's, and
`test_store_faults_do_not_change_the_refund_of_an_outdated_quote` does so while the writes of the delivery and of its refund fail.

**Test.** `tests/faults/test_checker_repricing.py`.

**Cost.** None to the product.
