# A delayed heartbeat made a replaced key look active

**Found by** a full fault run, in which `revoke-key` was refused as `invalid_request` right after a rotation that took 29 s. That run was not kept, and a repeat of its seed did not show it.
So this cause comes from the code and a test, and is not proven to be that run's.

**Cause.** A node's heartbeat names its active key, and was written unconditionally. One that began before a rotation could reach a slow store after the rotation's own.
Until the next heartbeat, the old key was refused as in use. The new key looked retired, so `revoke-key` would have stopped the node without `--force`.
The harness was right: the guide revokes the old key directly after the rotation.

**Fix.** A heartbeat is a compare-and-swap on the revision that the node last saw. After a conflict, it is built again.

**Cost.** One more read and write after a start or an unacknowledged heartbeat. A node of 0.4.0 keeps the race until it is upgraded.

**Test.** `test_delayed_heartbeat_does_not_restore_a_replaced_key`.
