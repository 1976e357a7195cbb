# Writes stall behind a silent primary, or a paused SQLite writer

**Found by** the project's own [fault tests](../replica-failover.md). Only the first of these three stalls is fixed.

## A secondary chooses a silent source

**How it showed.** With replication held by a fail point while the primary was paused, the next write took 20 s in 6 of 10 trials,
30 s in 3, and under 3 s in one. (Eight of those ran with the first, ineffective attempt below.)

**Cause.** The secondary asks its candidate for a log entry, and acknowledges nothing meanwhile. The two durations
fit MongoDB's timeouts of 20 s for a new connection, and 30 s for a request on an open one.

| Attempt on the waiting secondary | Result |
| --- | --- |
| `replSetSyncFrom` the new primary | Still 20 s, in 2 of 2 trials |
| `replSetMaintenance` on and off | Still 20 s, in 2 of 2 |
| `replSetStepUp` | The election fails, in 2 of 2 |
| `dropConnections`, when the status shows no source | No effect: the status already names the candidate |
| `dropConnections` to a silent source | Ends the wait of 20 s, and not that of 30 s |
| `replSetReconfig` on the new primary, so that the secondary chooses again | Refused in 4 of 4 stalls among 30 trials, because nothing has committed since the last configuration. With `force` it is accepted, and the stall still takes 31 s |

**Fix.** A secondary's supervisor drops the connections to a silent source once there is a new primary. Of 22 trials, 19 then took under 3 s, and 3 took 30 s.

Restarting the server would end the other wait. But every start is untrusted, and needs two other voters or a round with the silent replica.

**Second fix.** No command reaches a connection that awaits a reply, but the kernel does. The supervisor is the server's parent, so it copies the server's sockets to the
silent source with `pidfd_getfd`, and shuts them down. MongoDB sees what a reset by the network gives, so no new state arises. On a busy machine, all 40 trials then took
1.3 to 2.8 s. Without it, 4 of 30 took 31 s.

**Tests.** `test_secondary_stops_connecting_only_to_a_silent_source`, `test_shutdown_ends_only_the_requests_to_one_peer`, and
`test_write_commits_if_the_primary_goes_silent_while_a_source_is_chosen`, which meets the wait only in some runs.

**Cost.** One command, and a listing of the server's sockets, in each supervisor step while the source is silent. The call needs Linux 5.6 and the right to trace a
child. Where a system forbids it, the supervisor logs that, and the stall remains.

**Without that call.** `test_request_to_a_silent_source_ends_without_pidfd_getfd` is an expected failure. These routes were only reasoned about:

| Route | Why it was not built |
| --- | --- |
| `ptrace`, or `SOCK_DESTROY` over netlink | They need the same right, or `CAP_NET_ADMIN` |
| Shorter TCP keepalives | A paused server's kernel still acknowledges them |
| Dropping idle connections all the time, so that the wait is always the one for a new connection | `dropConnections` also ends those of the heartbeats and the progress reports |
| Electing the waiting secondary, which ends its wait | It is usually behind, which is why it is choosing a source |

## A slow failover, and a saturated primary

A pause of settlement for over 5 s appeared in 3 of 29 losses of the primary on separate machines. In one of them a node had crashed, probably with the ledger's lock.
`test_transaction_commits_in_time_if_a_node_dies_during_a_failover` repeats that: the election took 1.5 s, and the next commit ended after 4.9 to 5.7 s.
It missed its 5 s in 5 of 6 further runs. The causes of the other two pauses are unknown.

The replacement of a saturated primary took 37 nodes with 16 pilots each. Replacing a slow primary is intended, but it cannot help if the load moves to the successor.
`test_load_that_follows_the_primary_causes_no_series_of_elections` gives the real detector such latencies, and counts 10 elections in a simulated minute.
A longer term after each replacement was not built, because it would also delay the failover after a second, real fault.

## A paused SQLite writer

**Cause.** The lock is the kernel's, and ends only with its process. SQLite does not check it again before the commit.

**Attempt.** A second process took the lock over by deleting the `-shm` file, and committed. The holder then resumed and committed too.
Both reported success, and the second process's row was gone, in 3 of 3 trials.

A separate writer process can be paused just as well. Killing the holder is safe for the data, but would end
another node, or an operator's restore, because it is slow. Taking a lock away needs a server that can refuse its former holder,
which is what the replicated store is.

**Second attempt.** A waiter sends `SIGCONT` to the holder after 0.5 s, commits, and stops it again. In a prototype, 24 of 30 pauses of a busy writer held the lock, and
each of those 24 writes then committed, with an intact file. But the paused process committed 40 writes meanwhile. It was not landed: it runs a node that an operator has
stopped on purpose, and does nothing for a frozen container, a debugger or a hung disk. Copying the holder's descriptors, as above, does not help either: SQLite's lock
belongs to the process, and a holder that lost it would still write its pages.

**Moving to another file** could fence the holder: a waiter seals the database, copies it, and all continue on the copy, while each writer checks the seal after its commit. It was not built. Every pause would cost
a copy of the whole store, and a node of 0.4.0, which knows no seal, would confirm writes to the abandoned file.

**Test.** `test_write_commits_while_another_sqlite_writer_is_paused` remains an expected failure.
