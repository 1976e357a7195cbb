# A withdrawn batch stayed on sale

**Found by** an independent model tester of the clinic's node.

**Symptom.** After `erase --batch --withdraw` of a training-only batch, a buyer's model had 97% recall on a subtype that
only that batch had.

**Cause.** Training reads committed batches without a segment, and a withdrawal ended only segments.

**Fix.** A session records the batches that it reads, and those of the pilots that it continues. A withdrawal marks the
sessions and starts a revision: a random ID in the listing, with the IDs of the pilots and jobs that remain on sale. The
exchange sells no other from before it, never sells an outdated one again, and stops a pilot that was planned before it.
A node also finds the withdrawals that release 0.4.0 left on sale, when it connects.

I rejected a list of the outdated IDs: a restored node cannot name the sessions that it has lost. I rejected a counter,
because a restored node would repeat its values.

**Tests.** `test_withdrawal_outdates_what_read_the_batch_once_the_gateway_can_be_told`,
`test_revision_replaces_the_pilots_and_jobs_that_it_does_not_retain`,
`test_pilot_that_was_planned_before_a_revision_does_not_start`.

**Cost.** `Welcome`, `PublishListing`, `ListingState` and a stored commitment have new optional fields, and no version
changes. A node of 0.4.0 ignores a revision, so it sells those pilots until it is upgraded; behind such a gateway the
erasure stays pending. A session counts as having read every batch that was committed when it opened, because the exact
answer would disclose a returning patient. Not timed.
