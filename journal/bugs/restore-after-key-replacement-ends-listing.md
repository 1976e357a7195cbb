# A restore after `replace-root-key` ended a clinic's segment

**Found by** an independent model tester of keys and approvals.

**How it showed.** A clinic listed its records after a backup, and the root key was replaced. After the backup's restore, the segment ended. Listing
it again raised epsilon from 7.2 to 8.5.

**Cause.** A seed is derived from the derivation key, which the replacement destroys. The clinic rightly refuses a second seed for one manifest.

**Fix.** The enrollment row keeps the seeds of a seller's earlier manifests. Each node copies to its own disk those that its key cannot derive, when
it starts and then hourly, and prefers a copied seed.

Keeping the former key as a fallback was rejected. It is replaced because it may be stolen, and its thief could then choose a manifest for a known
seed.

**Test.** `test_manifests_keep_their_seeds_across_a_key_replacement_and_a_restore`.

**Cost.** One scan of the enrollments for each node and hour, not timed. The row has a new field, which 0.4.0 ignores, and a node has the new file
`enrollment-seeds.json`. A node that has lost its disk too lacks the seeds.

A second tester lost a segment whose manifest a later one had superseded under 0.4.0, which kept only the last seed. An upgraded node now derives the listed segments' seeds
and adds them to such a row, while it has that row's key (`test_upgraded_node_records_the_seeds_that_an_earlier_release_omitted`). It reads their manifests once.
It cannot if the key is replaced before any upgraded node has started with it.

**Open.** Without any node's disk or a later state, only the clinic has the seed, and only the possibly stolen key vouches for it. Accepting it would let a clinic choose its seed.
`test_manifest_keeps_its_seed_if_the_nodes_disks_are_lost_too` is an expected failure.
