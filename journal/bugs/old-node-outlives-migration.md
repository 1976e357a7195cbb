# A node of 0.3.0 kept writing after the migration

**Found by** an independent model tester of the recovery tools.

**How it showed.** One node was not stopped for the upgrade from 0.3.0. It applied changes that it answered with `unsupported_version`, and kept the
lease of the payments' sweep, so a payment stayed held.

**Cause.** The migration raises only the version of the ledger's head, which the old node's other writes and its leases never read.

**Fix.** A migration that needs stopped nodes waits while a node of an earlier release has a heartbeat of the last 10 s, and logs its ID. A node that
is paused or cut off for that whole time is not seen, and released code cannot be fenced.

**Test.** `test_migration_waits_until_the_earlier_release_has_stopped`.

**Cost.** An upgrade from 0.3.0 or earlier starts up to 10 s later. One from 0.4.0 does not wait.
