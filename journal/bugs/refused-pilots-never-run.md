# Pilots that a change of policy ended never ran

**Found by.** An independent model tester saw no pilot 7 s after `approve --purpose pilot`, in 4 of 19 runs under load.
I found this cause by reading, and reproduced it with a scripted seller. Those runs may also only have been slow.

**Cause.** A node refuses a pilot as soon as `approve` or `pause` returns, before its heartbeat reports that. The gateway
recorded the commitment's pilots as ended, until the next connection.

**Fix.** If a pilot is still missing, the next change of policy makes the pilots due again.

**Test.** `test_pilots_that_a_withdrawn_approval_ended_run_after_the_next_approval`.

**Cost.** None.
