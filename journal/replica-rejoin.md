# Safe rejoin, and recovery with two replicas

## Problem

MongoDB lets a replica vote with whatever its disk holds. In the prototype, an old disk and a lagging
peer formed a majority and lost 50 of 50 acknowledged writes, and so did etcd. The prototype's cure
treats every start as untrusted, but then needs all three replicas back whenever two were down. If
one machine is dead and another reboots, the market stops until someone replaces the dead one.

## That cost cannot be removed in general

Let X and Y be up and Z be unreachable. In one history, X and Y hold everything. In another, X was cut
off, Y and Z acknowledged a write, and Y's disk was then rolled back. X and Y have the same state in
both, so any rule that serves in the first loses the write in the second. They need evidence, made
beforehand, that Z could not have acknowledged anything.

| Option | Outcome |
| --- | --- |
| Trust a replica that never restarted | Unsafe: that is X in the second history |
| Recognize an untouched disk by boot ID, inode or change time | Rejected: a snapshot restores those too |
| A witness outside the three | Safe, but it is a fourth machine that takes part in every write |
| Require all three acknowledgements | Safe, but any one failure stops writes |
| Remove the vote of a replica that is down, and record that | Chosen |

These were compared by argument. Only the last was built.

## Exclusion

With Z down, X and Y must both acknowledge every write anyway, so removing Z's vote costs nothing.
From then on either intact disk is complete. The difficulty is a record that cannot be stale. Three
simpler versions fail on paper:

1. *Both configurations show Z without a vote.* The change that returns Z's vote can take effect on Y
   and Z alone. Roll Y back, and both disks show the old configuration. So a tag is removed in a
   separate, earlier change, which must reach both.
2. *Remove the vote and set the tag in one change.* Y can receive that change from a deposed primary
   while it also votes for Z. So the tag is set only after the removal has been committed.
3. *A tag on one disk suffices if the other is empty.* A replica also empties its own disk to copy the
   data, and then the tagged disk can be the old one. So both must show it.

A round of all three may give Z its vote back by force, without the other two committing anything.
Each participant therefore durably revokes its tag before any server starts.

Exclusion has a cost: an excluded replica needs both others to return. A stopped replica needs them
in any case, so it is excluded at once. A silent one may only be partitioned, and keeps its vote until
neither peer has heard it for 30 s.

Result: when the second failure follows the exclusion, two replicas recover without an operator, also
with one old disk (`test_two_survivors_recover_without_excluded_replica`). When two fail together,
the set still waits for the third.

## Choosing by log, not by configuration

The prototype started the two best voters of the newest configuration. A primary counts a new voter's
acknowledgements before the other replicas have that configuration. If the primary's disk is then
rolled back, the only complete log belongs to a replica that no surviving configuration lets vote. We
rank all three by log position instead, and force a configuration if the best two cannot elect.

## Rounds between real processes

The prototype played all three supervisors in one script. With real ones, two rounds can interleave,
and a report can be stale by the time the last one arrives. A round therefore has a prepare step,
which proves that all participants were stopped at one instant with the reported disks. An inspection
that fails for a reason other than the files, such as a full disk or a kill, is not reported as an
empty disk, because that would spend the one disk that the model may lose.

With replicas 40 to 80 ms apart, no round ever finished, in 3 of 3 runs. The inspected server closes its
connections once it has asked its peers and found that it is not a member. On one machine that precedes
the supervisor's first command, and with distant peers it interrupted it. The inspection now reconnects.

## Evidence

`benchmarks.ledger.recovery` ran 21 faults with seed 1 and 35 with seed 2, with old, empty and
damaged disks and kills in the middle of recovery. All 52,797 acknowledged payments were present, and
the ledger verified. With each replica in its own network namespace and on its own small file system,
ten more faults (silent partitions, a partial partition, no majority, a disk that really filled up)
kept all 10,371. A freshly copied replica has a short log, so an old disk is often too stale to catch
up: 8 of the 30 rejoins with seed 2 copied the data for that reason.

The protocol has an argument and these tests, but no machine-checked proof.
