# Replicas under new addresses never elected a primary

**Found by** an independent model tester of the operator's tools.

**How it showed.** `replica force-recovery` timed out after two machines were replaced under new names, and so did three
intact disks after a move.

**Cause.** A round wrote a configuration only if a starter lacked a vote. Otherwise the servers kept the addresses on their disks.

**Fix.** Every round stores a [fence](old-disk-elects-excluded-replica.md), whose configuration has the addresses of
`replica.toml`. A starter with an outdated file could thereby drop the third replica's new address, so a server that has
been outside its configuration for 45 s restarts and rejoins.

**Test.** `test_three_intact_disks_recover_under_new_addresses`.

**Cost.** None beyond the fence.
