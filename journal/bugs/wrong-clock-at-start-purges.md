# A node that started with a wrong clock purged a SQLite store

**Found by** an independent model that read [the fix of the purge](one-clock-purges-open-quotes.md), and reproduced on a cluster, with one node's clock replaced.

**How it showed.** A node ran for 20 s with its clock 40 days ahead. After a restart with the right clock, an open quote was `not_found`.
In one process, such a start also voided an open hold.

**Cause.** `PurgeClock` accepted the wall clock at the process's start, and SQLite has no server to ask.

**Fix.** Each purge stores its accepted time and the monotonic time in the table `clock`, which no backup has. A later process continues from
that pair. Within one boot the monotonic clock gives the elapsed time exactly, and after a reboot it gives a lower bound, so no boot ID is
needed. Any further time is a step, which must last six hours.

Distrusting every start was rejected: an ordinary restart would delay holds, and a node that restarts often would never purge.

**Tests.** `test_node_that_starts_with_a_wrong_clock_expires_nothing`, `test_node_that_was_stopped_expires_at_its_start` and
`test_machine_that_was_off_expires_after_a_bounded_delay`.

**Cost.** One commit for each purge, every 10 s. Nothing tells a machine that was off from one that boots with a wrong clock. A hold that expired
meanwhile therefore cannot settle, but is voided only after its remaining time. Purges lag by the downtime until a node has run for six hours.
A new or restored store has no earlier reading, and accepts the first.
