# The test of key changes asserted on time

**Found by** repeated runs on two busy cores, where one of four failed. An earlier commit was thought to have fixed it, but one of eight more runs failed.

**How it showed.** `test_rotations_and_revocations_under_load_break_no_promise_and_fail_no_call` found two quotes with `no_response`.

**Cause.** The recorder's client gives up after 6 s, so that retries overlap during faults. This test injects none, and requires that no call is left unknown. The two quotes
queued behind pilots on one worker, and the machine then stalled every call for 2.7 s.

**Fix.** This test's client waits 150 s for each answer, as the SDK does, so a late refusal is now seen too. The workload, its seed and the assertions are unchanged.
An independent model tester confirmed that the old test was wrong, and chose that timeout.

**Cost.** The test no longer fails for a call that takes over 6 s.
