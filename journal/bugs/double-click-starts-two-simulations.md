# A double click started two simulations

**Found by** an independent model tester of the console, in a browser.

**How it showed.** With 250 ms of latency, Cancel said "No quote was issued", and the other job issued one.

**Cause.** Each submission had a random idempotency key.

**Fix.** Each page has a random `page_id`, and the key is a hash of it and the request. A fast quote has no key, so a double click can still
issue two; neither commits the buyer to anything.

**Test.** `test_double_click_starts_one_simulation`. `test_double_click_issues_one_fast_quote` is expected to fail.

**Cost.** None.
