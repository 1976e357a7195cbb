# A recovery plan used a server that had just been killed

**Found by** a run of the suite beside other heavy work, in which `test_disk_from_an_earlier_exclusion_never_elects_the_excluded_replica` timed out.

**How it showed.** A replica logged its plan, and 0.6 s later `mongod ended with exit_code=-9`, without having started a server. It dropped the plan. The test had meanwhile killed
its partner, so no other round could follow. Without that second fault, only a round is lost.

**Cause, from the logs and the code.** A slow round lets the supervisor stop its inspected server. The plan's arrival cancels that step, after the kill and before the exit.
`is_running` was then still true, so the fence was sent to the dying process. The timing was not reproduced on a cluster.

**Fix.** A killed process no longer counts as running, so the fence starts a new one.

**Test.** `test_killed_server_is_not_running_if_its_stop_was_cancelled`.

**Cost.** None.
