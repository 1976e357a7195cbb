# The likelihood ratio refused useful sellers on small validation sets

**Found by** an independent model tester of the [fix for chance margins](chance-margins-are-sold.md), before any release had it.

**How it showed.** For binary tasks with 100 to 600 validation rows, 101 of 217 honest sales became `no_gain`. Their mean priced gain was 1.3 points, and their models added 1.7 on test rows.

**Cause.** The nats of a real gain grow with the validation rows, above all those of the rarer class. The threshold of 4 was fixed.

**Fix.** With under 250 validation rows outside the largest class, it also suffices that the screening estimate's interval lies above 0.2 points. That estimate reads only audited evidence, and already caps the price.

These are 720 logistic quotes on seeds that had no part in choosing the rule, half of them for random labels. The populations are balanced Gaussians, Gaussians with 3% positives, and shirts among the upper garments of Fashion-MNIST.
The table has the quotes that the margin alone would sell:

| Seller | Sold by | Quotes | Mean priced gain | Mean margin on test rows |
| --- | --- | --- | --- | --- |
| Honest | The likelihood ratio | 120 | 3.5 | 3.5 |
| Honest | The interval | 81 | 1.2 | 1.5 |
| Honest | Neither | 17 | 0.7 | 1.1 |
| Random labels | Neither | 11 | 0.8 | 0.8 |

On the first 720 quotes, the interval restored 91 of the 101 honest sales, and 1 of 12 with random labels. The cap's lower bound, which is higher, would have restored 97 and 5.

**Test.** `test_useful_seller_is_sold_if_the_validation_set_has_few_minority_rows`.

**Cost.** Of the 81 restored sales, 4 added under 0.1 points on test rows. No format changes; not timed.
