# A restore sold the withdrawn segment of a paused clinic

**Found by** an independent model tester of the operator's tools.

After a backup, a clinic appended a segment, withdrew its first one and paused. After `ledger restore`, the withdrawn
commitment stayed listed for as long as the pause, and a new quote of its earlier buyer included it and settled.

**Cause.** The node published a list only once the exchange had all of its segments, and a paused node repeats no enrollment.

**Fix.** If a retransmission must wait, the node first publishes the current segments that the exchange has, or an empty
list. It does so if the listed commitment has a withdrawn segment, or was replaced and the node is paused. After `resume` it
lists the rest, at no cost. The first version then reported `enrolling` for the whole pause, on which `cluster up` waited.

An independent model tester of the purchases' fixes then erased records at such a clinic. `erase` waited for its whole timeout and
blamed the connection, and the earlier commitment stayed listed, although it could not be quoted. The node published no newer
version of a segment that the exchange had, and retried the lost one for ever. It now publishes that version, and records the lost
segments in `Listing.deferred_ids`, so that neither it nor a command waits for them before `resume`.

**Tests.** `test_paused_node_replaces_a_restored_commitment`, `test_paused_node_lists_an_erasure_while_a_later_segment_is_lost`.

**Cost.** One more listing request, and an optional field in the node's database.
