# A secondary with an early clock deposed a healthy primary

**Found by** an independent model tester of the operator's tools, with `libfaketime`.

**How it showed.** After both secondaries' clocks stepped back by 2 days, 8 of 14 trials confirmed no write for 8 to 30 s, until the correction. A secondary had logged `has_slow_disk`. No write was lost.

**Cause.** A server's heartbeats stop when its clock steps back, so its peers' durable positions stay at their last samples. If the primary's was the older one, it seemed to lag at every step.
Its successor had an early clock too, and [stopped](primary-with-early-clock-stops-writes.md).

**Fix.** A step counts only if the primary's heartbeat is new. No secondary suspected the primary in nine trials afterwards, but two had gaps of 5.4 and 5.7 s.

**Open.** Those gaps are no timer of 5 s: a trial without a suspicion ended after 7 s, and that cut them off. In 17 trials of 14 s, at load averages of 30 to 47 on 32 cores, no log had a suspicion or a restart.
In six, writes stopped 0.7 to 1.6 s after the step, and had not resumed at the end. Ten had a longest gap of 0.2 s, so load does not explain the six. One more had a gap in its last 2.5 s.
This is the [stall at two early clocks](secondaries-restart-together.md).

**Test.** `test_only_new_heartbeats_show_a_slow_disk`.

**Cost.** A secondary judges no disk while its heartbeats are late.
