# Running sellers were `offline` or `second_node`

**Found by** an independent model tester of presence, and one of request histories.

**Symptom.** After a copy of a node had briefly run, the original stayed `offline` on other nodes. A restarted seller
was called `second_node`, which voided an approved buyer's payment. A restarted node listed sellers as `offline` and
`evidence_pending`.

**Cause.** A closed connection discarded the older reports of other processes too. The overlap with a dead gateway's
report was counted during store outages, while that gateway's timeout was not; with a presence timeout under 4 s, that
timeout also ran slowly. The list of sellers skipped the checks that quotes make.

**Fix.** A process numbers its sessions, and a session supersedes only its earlier ones. An overlap counts only outside
outages, and once the other gateway has noticed it too. The list waits for the first snapshot, and is `unavailable`
while sellers may still be dialling.

A tester of request histories also showed that a dead gateway with a fast clock outranked a live connection, which delayed a
settlement by 20 s. A new connection is now dated after every known one.

The false `offline` with 4,000 sellers and no fault was not reproduced or retested.

**Tests.** `test_closed_connection_of_a_copy_does_not_discard_the_original`,
`test_report_of_a_stopped_gateway_is_no_second_node`, `test_new_node_lists_no_seller_as_offline_before_it_could_redial`.

**Cost.** After all nodes restart, the list is unavailable for as long as quotes are.
