# Two minutes of killed workers at a clinic ended its paid pilot

**Found by.** An independent model tester of sellers under faults.

**How it showed.** The clinic's worker was killed whenever it started. The pilot ended with the rounds so far, at its full privacy
cost.

**Cause.** 240 failed attempts at a round ended a solo pilot, whatever their cause.

**Fix.** If a request got no final answer, the pilot stores its state, frees its lease and its slot, and resumes after 1 to 600 s.
A final refusal, or invalid updates alone, still end it, and so does a day of failures.

**Test.** `test_paid_solo_pilot_continues_after_its_sellers_worker_recovers`, `test_solo_pilot_ends_once_the_outage_is_too_long`.

**Cost.** A clinic whose worker never recovers has a pending pilot for a day. The node counts that day in memory, so its restart
starts another. Not timed.
