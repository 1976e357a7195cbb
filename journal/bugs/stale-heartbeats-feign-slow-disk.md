# A secondary with an early clock deposed a healthy primary

**Found by** an independent model tester of the operator's tools, with `libfaketime`.

**How it showed.** After both secondaries' clocks stepped back by 2 days, 8 of 14 trials confirmed no write for 8 to 30 s, until the correction. A secondary had logged `has_slow_disk`. No write was lost.

**Cause.** A server's heartbeats stop when its clock steps back, so its peers' durable positions stay at their last samples. If the primary's was the older one, it seemed to lag at every step.
Its successor had an early clock too, and [stopped](primary-with-early-clock-stops-writes.md).

**Fix.** A step counts only if the primary's heartbeat is new. No secondary suspected the primary in five trials afterwards. Four had a longest gap of 0.2 s. One had 5.7 s, on overloaded cores, with no suspicion or restart in the logs.

**Test.** `test_only_new_heartbeats_show_a_slow_disk`.

**Cost.** A secondary judges no disk while its heartbeats are late.
