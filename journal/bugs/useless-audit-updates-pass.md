# A seller that returned useless updates passed its outcome audit

**Found by** an independent model tester of request histories. One fault run paid such a seller ten times.

**How it showed.** On a cluster, sellers that answered the audit with its start, or with reversed parameters, were paid in full.

**Cause.** The verdict compared only scores. The audit's start comes from the sketch, and was within the tolerance.

**Fix.** The audit's change must [lead towards the solo pilot](../audit-alignment.md). On the same cluster, both payments are now voided, and the honest seller's settles.
A seller that answers with its solo model is still paid.

**Tests.** `test_only_faked_updates_fail`, `test_audit_of_an_earlier_release_is_judged_without_its_stored_start` and
`test_seller_that_returns_the_start_is_not_paid_and_sells_only_its_sketch`.

**Cost.** An outcome pilot's result also stores its start, which doubles its size. Each audited line takes one more worker job, which was not timed. A node of 0.4.0 still applies the earlier verdict.
