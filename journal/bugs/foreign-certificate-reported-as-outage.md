# A foreign certificate was reported as a missing majority

**Found by** an intermittent failure of `test_certificate_failure_is_not_reported_as_an_outage`. An independent model tester
reproduced it in 40 of 150 calls.

**Cause.** A failed heartbeat ended every handshake of the process with that server, including those of other clients'
monitors. Such a monitor recorded a timeout instead of the certificate error, and the driver reports the monitor's error.

**Fix.** Only the handshakes of operations are ended. A monitor's handshake keeps its own timeout of 1.5 s.

**Test.** `test_failed_heartbeat_ends_an_operations_handshake_but_not_a_monitors`, which has no race.

**Cost.** None known.
