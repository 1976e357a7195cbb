# Two waivers together passed a table of random labels

**Found by** an independent model tester of [the waiver near chance](weak-mlp-audit-fails-direction.md). No release had this bug.

**How it showed.** On a cluster, sellers of 70,000 rows with random labels and a patient column had a borrowed solo MLP, and answered the audit with an unchanged engine. Five of five payments settled, although the audit trailed by about 30 points on the buyer's task.
Sellers that answered only the challenge, and then with noise, were paid too.

**Cause.** Any table passes the challenge, which replaced the test of the direction for a start near chance. With patients, an erasure or a shift, a shortfall counts only if the sketch's rows show it, and no model beats chance on those. No test remained.

**What failed.** We kept the waiver only for an audit without a shortfall on the buyer's task. A second tester then used tasks of 100 validation rows, or of 30 positives, on which no shortfall is significant.
Of 14 payments to sellers that had already failed, 6 settled, and that pass cleared the stored failure. Counting the shortfall instead would lock honest clinics with [shifted features](shifted-table-fails-honest-audit.md) again.

**Fix.** The waiver is removed, so no task affects the test of the direction. Deciding it on the operator's task was not tried.

**Test.** `test_failed_audit_near_chance_stays_failed_on_a_small_task`.

**Cost.** Honest tables near chance can fail the direction again, as 2 of 316 audits did. Only their sketch is then sold.
