# Two waivers together passed a table of random labels

**Found by** an independent model tester of [the waiver near chance](weak-mlp-audit-fails-direction.md). No release had this bug.

**How it showed.** On a cluster, sellers of 70,000 rows with random labels and a patient column had a borrowed solo MLP, and answered the audit with an unchanged engine. Five of five payments settled, although the audit trailed by about 30 points on the buyer's task.
Sellers that answered only the challenge, and then with noise, were paid too.

**Cause.** Any table passes the challenge, which replaced the test of the direction for a start near chance. With patients, an erasure or a shift, a shortfall counts only if the sketch's rows show it, and no model beats chance on those. No test remained.

**Fix.** A passed challenge replaces the direction only if the audit has no shortfall on the buyer's task, excused or not.

**Rejected.** Counting the shortfall instead would lock honest clinics with [shifted features](shifted-table-fails-honest-audit.md) again.

**Test.** `test_passed_challenge_does_not_excuse_both_the_direction_and_a_shortfall`.

**Cost.** An honest table near chance fails if it has both such a shortfall and a low alignment, as it did for the alignment alone before the waiver. A buyer could craft that task. The clinic is not locked, and the operator can reinstate its pilots. No format changes.
A shortfall clears `has_passed_challenge`, so `test_honest_audit_near_chance_needs_no_challenge` is the expected failure for this case too.

**Open.** An independent model tester of this fix used tasks of 100 validation rows, or of 30 positives, on which no shortfall is significant. Of 14 payments to sellers that had already failed, 6 settled.
Each task decides the waiver again, and a pass clears the stored failure. Keeping that failure, and deciding the waiver on the operator's task, were not tried.
`test_failed_audit_near_chance_stays_failed_on_a_small_task` is an expected failure.
