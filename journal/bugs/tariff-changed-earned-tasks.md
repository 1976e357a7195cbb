# A higher tariff removed earned tasks

**Found by** an independent model tester of quotes.

**Symptom.** After the operator doubled `cents_per_point`, a buyer got `limit_exceeded` within its earned allowance.

**Cause.** The allowance divided past spending by the current tariff.

**Fix.** Each payment counts at its quote's tariff. For a quote of an earlier release, that is its price over its priced
gain. If its reserve set that price, the tariff is unknown, and the current one still applies.

**Test.** `test_tariff_change_keeps_the_number_of_earned_tasks`.

**Cost.** A task beyond the free allowance reads the purchases that it needs, which a node caches.
