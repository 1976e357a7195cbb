# The SDK could not rank or set quotas at an exchange of 0.3.0

**Found by** an independent model tester of the clients.

**How it showed.** `invalid_request` for `exact_count` and `free_deliveries_per_day`, which the caller had not set.

**Cause.** The SDK sent its defaults, and requests reject unknown fields.

**Fix.** A quota omits default limits. A ranking is repeated without the default `exact_count` if that is refused; omitting it always would
make every large ranking exact and slow.

**Test.** `test_default_options_work_at_an_exchange_of_0_3_0`.

**Cost.** One refused request for each ranking at such an exchange.
