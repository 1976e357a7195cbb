# The SDK refused a burst that the market could serve

**Found by.** An independent model tester of the clients.

**Symptom.** Up to 2,169 of 5,000 concurrent quotes raised `RateLimitError` on an idle market.

**Cause.** The throughput came from 8 to 128 responses, so one stall, such as the burst's own submission, decided it.

**Fix.** It comes from the last 15 s, and refuses nothing before the sample spans that or a fifth of the allowed wait.

**Test.** `test_first_slow_responses_of_a_burst_do_not_refuse_the_rest` in `tests/client/test_overload_recovery.py`.

**Cost.** By default, the quotes of an overload's first 12 s wait, at worst until their deadline, instead of being
refused at once.
