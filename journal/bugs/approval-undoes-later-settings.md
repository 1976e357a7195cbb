# Approving an earlier request undid later settings

**Found by** an independent model tester of keys and approvals.

**Symptom.** An approval resumed settlement and raised the threshold, although both had been changed after its request.

**Cause.** The approved request ran without a directory version.

**Fix.** It runs with the version of its own log entry, and fails if one of its fields has changed since. So does an
approved admission.

**Tests.** `test_approved_settings_do_not_undo_a_later_change`.

**Cost.** None.
