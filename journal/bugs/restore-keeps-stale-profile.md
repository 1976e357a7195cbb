# Two nodes gave different prices after a restore

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup was taken during a pilot. After the restore, that pilot ended early under the same ID. One node built its
profile from that result, and another reused its cached profile of the lost, complete one.

**Cause.** A profile's file name covered the pilots' IDs, which determine the results only within one history of the store.

**Fix.** A pilot's log entry has a hash of its result, and the name covers that. An ID for each restore was considered, but would not
cover a forced recovery, and would discard valid profiles.

**Test.** `test_cached_profile_of_a_lost_pilot_result_is_not_reused`.

**Cost.** An optional field of 32 characters in each new pilot's entry. No format version changes.
