# `uphold` left a reinstated seller's pilots on sale

**Found by** an independent model tester of the operator's reviews. No release had this bug.

**How it showed.** A seller that had answered its audit with noise sold only its sketch, for 42,000 cents. After `reinstate` and then `uphold`, it was still quoted with its pilots, for 174,000.
That payment was audited again, and voided.

**Cause.** [`uphold`](uphold-does-not-undo-reinstate.md) restored only counted failures, and useless updates withhold the pilots without being counted.

**Fix.** Upholding such an audit withholds the pilots again, unless the seller has since passed an audit or appended.

**Test.** `test_upholding_a_reinstated_useless_audit_withholds_the_pilots_again`.

**Cost.** One more read for each review. No format changes.
