# Restored pilots waited for the market cache's fallback refresh

**Found by** a model, while it checked [the fix for a restored ceiling](restored-ceiling-withholds-pilots.md) on a cluster.

**Symptom.** After a clinic restored its ceiling or its approval of pilots, quotes kept the sketch's price for up to 5 s.
Quotes should follow a heartbeat within 2 s. Five of six approvals took 2.5 to 3.4 s.

**Cause.** Only the schema, the catalogue and the evidence log triggered a refresh. A quote checks for pilots that were withdrawn, but not for restored ones.

**Fix.** Every 0.2 s, each node checks in memory the sellers whose pilots its snapshot withholds, and refreshes if any is on sale again.
Quotes do not wait for that refresh, because it needs a primary.

**Test.** `test_restored_pilots_are_sold_before_the_fallback_refresh`.

**Cost.** One timer on each node. The sketch's price still applies until the profile is rebuilt.
