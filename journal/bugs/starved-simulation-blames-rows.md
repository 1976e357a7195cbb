# A busy node told a simulation to use fewer rows

**Found by** an independent model tester of the nodes, from the code and a test. It was not shown on a cluster.

**How it showed.** A simulation runs at idle priority. If other work left it too little CPU time for two attempts of 600 s, it failed
for good with `limit_exceeded`, and with the advice to use fewer rows.

**Cause.** The time limit counts wall time, and every timeout was the job's fault.

**Fix.** The watchdog compares the worker's CPU time with the time for which it was runnable. Below half, the second timeout is
`unavailable`, so the job frees its lease, shows that cause and runs again, for up to a day.

**Test.** `test_timeout_names_the_node_or_the_job`.

**Cost.** A job that really is too large is repeated for up to a day if every node stays that busy. Not timed.
