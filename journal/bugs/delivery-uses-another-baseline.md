# A quote of 0.4.0 got a false refund after the upgrade

**Found by** an independent model tester of the fix for [confident rows](confident-rows-tie.md). No release had this bug.

**How it showed.** On a cluster, 0.4.0 quoted an AUROC of 83.5 for a task with a weak penalty, and the buyer paid after the upgrade. The model scored 83.5, but `realized_score` was 77.5,
and the sellers refunded 32,999 of 33,000 cents.

**Cause.** The delivering node measured the gain over its own, corrected baseline. That gain was then added to the quote's lower baseline, and compared with the quote's gains.

**Fix.** The realized gain is the model's score less the baseline that the quote states.

**Test.** `test_delivery_is_measured_against_the_baseline_that_its_quote_states`.

**Cost.** No format changes; not timed. By the same reasoning, a node of 0.4.0 that delivers a newer node's quote of such a task overstates `realized_score`. That was not run, and only its upgrade ends it.
