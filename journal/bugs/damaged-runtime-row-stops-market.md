# A damaged lease or feed stopped the market

**Found by.** An independent model tester of the store's fixes. Checking rows on each read had introduced it.

**Symptom.** On SQLite, one flipped bit in a lease's empty heartbeat ended the sweep of holds for good. One in a feed, a dead node's roster
or a consent refused every quote. Only a full restore removed the row.

**Cause.** These rows are read before they are overwritten, and the read failed.

**Fix.** A read deletes a damaged lease, roster, node status or consent, and logs that. A restore omits it. Deleting alone was not enough:

- A lease with an owner and no heartbeat could never be acquired. It now lapses after its duration.
- A deleted feed would restart at version 1, which running nodes ignore, so they would miss withdrawn approvals. It is replaced by an empty feed whose version
  is the time in nanoseconds. Nodes then announce their rosters again, and read every stored consent.

**Tests.** `test_lease_with_a_damaged_row_gets_a_new_holder`, `test_damaged_feed_continues_above_its_readers_version`,
`test_stored_consents_outlive_the_damage_of_their_feed`.

**Cost.** A node that does not know a discarded consent or roster treats those sellers as unavailable until it is written again.
