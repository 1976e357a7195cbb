# One machine's clock voted twice, and purged confirmed tasks

**Found by** an independent model tester of the core.

**How it showed.** One replica was down. Another machine, with a replica and a node, restarted 40 days ahead. The node signed quotes with that time,
and at once purged unsold tasks and quotes.

**Cause.** With two replicas' reports, the node's own wall clock was the third vote. It was the wrong replica's clock too. The purge's clock started from that
time, so it saw no step to confirm.

**Fix.** Two replicas give a first time only if they agree within a minute. From then on, the earlier median is the third vote, so a clock that steps later is
outvoted, and a process that has a time keeps one. Recognizing a shared machine by its address was rejected: containers share a clock, but no address.

**Tests.** `test_two_replicas_that_disagree_give_no_time_until_the_third_reports` and `test_step_on_the_machine_of_a_replica_and_the_client_does_not_change_the_time`.
They replace the case of `test_one_wrong_clock_does_not_change_the_time` in which the client's clock decided between two replicas.

**Cost.** A node or a command that starts while one replica is down and another's clock is wrong by over a minute is `unavailable`, even if its own clock is right. It used to serve.
