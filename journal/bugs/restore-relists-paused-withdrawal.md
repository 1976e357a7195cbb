# A restore sold the withdrawn segment of a paused clinic

**Found by** an independent model tester of the operator's tools.

After a backup, a clinic appended a segment, withdrew its first one and paused. After `ledger restore`, the withdrawn
commitment stayed listed for as long as the pause, and a new quote of its earlier buyer included it and settled.

**Cause.** The node published a list only once the exchange had all of its segments, and a paused node repeats no enrollment.

**Fix.** If a retransmission must wait, the node first publishes the current segments that the exchange has, or an empty
list. It does so if the listed commitment has a withdrawn segment, or was replaced and the node is paused. After `resume` it
lists the rest, at no cost. The first version then reported `enrolling` for the whole pause, on which `cluster up` waited.

**Test.** `test_paused_node_replaces_a_restored_commitment`.

**Cost.** One more listing request.
