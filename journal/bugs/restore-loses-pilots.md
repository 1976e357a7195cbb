# A restore lost a clinic's pilots

**Found by.** An independent model tester of the operator's tools.

**Symptom.** A clinic listed after the backup. After `ledger restore` it had no pilots while it stayed connected, and a complete MLP
quote cost 10,000 cents instead of 162,000. Its next connection repeated them, for 60% of its remaining pilot budget.

The same tester restored an older backup and then the newest. The repeated pilots had used the budget of an outcome audit, which the clinic then failed.

A quote from before the restore also still settled, and delivered 13.9 points for a quoted 29.1.

**Cause.** Only the exchange had the results. The clinic refused their IDs as used, and the gateway made no second attempt.

**Fix.** Retrying alone would make a restore cost privacy. The gateway now gives each solo pilot's result to its clinic, with a keyed hash, and
asks on each connection for those that it lacks. The clinic sends none of a withdrawn segment. A pilot that has no copy, because it was still
running, is retried at once under a new ID. A payment waits for a quoted pilot while its clinic's pilots are due, and is otherwise
voided with `pilots_lost`.

**Tests.** `test_pilots_return_after_a_restore_without_spending`, `test_only_an_unchanged_copy_of_the_sellers_own_pilot_is_restored`,
`test_node_keeps_only_its_own_pilots_and_drops_withdrawn_ones`, `test_pilots_whose_ids_the_seller_has_used_run_under_new_ids`,
`test_payment_for_a_lost_pilot_is_voided`.

**Cost.** Four new messages, two more requests on each connection, and one model for each pilot in the clinic's database. A node of 0.2.0 is asked nothing.
