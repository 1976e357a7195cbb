# A double click started two simulations

**Found by** an independent model tester of the console, in a browser.

**How it showed.** With 250 ms of latency, Cancel said "No quote was issued", and the other job issued one.

**Cause.** Each submission had a random idempotency key.

**Fix.** Each page has a random `page_id`, and the key is a hash of it and the request. A fast quote had no key, so a double click still
issued two. The console now submits it as a job with such a key, and waits for it.

**Test.** `test_double_click_starts_one_simulation` and `test_double_click_issues_one_fast_quote`.

**Cost.** A fast quote in the console takes a job's writes and a poll of 0.1 s, and is valued on the node that takes the job, which may have to load the task. Not timed.
It also needs a primary, as the page that shows the quote already did.
