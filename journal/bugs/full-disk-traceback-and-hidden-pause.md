# A full disk ended in a traceback, and status hid the operator's pause

**Found by** an independent model tester of the clinic's node.

**Symptom.** `commit`, `erase` and `replace-features` ended in a traceback on a full disk. `status` showed `paused
False` during the operator's pause.

**Cause.** Only a storage error after a decision, or with a file name, had a code. The gateway did not report the pause.

**Fix.** Every storage error of a clinic's command has a code. A `GatewayNotice` carries the pause, and `status` shows
it with its reason.

**Tests.** `test_full_disk_before_a_decision_has_an_error_code`, `test_status_shows_the_pause_of_the_operator`.

**Cost.** `GatewayNotice` has a new field, which earlier nodes ignore.
