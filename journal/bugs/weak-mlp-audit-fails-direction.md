# An honest MLP audit with little signal fails the test of the direction

**Found by** an independent model tester of [the clipping of residuals](large-residuals-fail-challenge.md), in simulation only. It is still open.

**How it shows.** `benchmarks.cheating.audit_alignment --honest-only --max-row-count 45000` was run on seeds 70,000 to 70,299, 71,000 to 71,040 and 72,000 to 72,040, without real embeddings. Of 316 honest audits, 2 failed: seeds 71,036 and 72,019.
Both were MLPs of `teacher` tables of about 46,000 rows after an append, with alignments of 1.0 and 0.5 where 2.5 is required. Both passed the challenge and the operator's task. The other six such audits had 6 to 13.

**Likely cause.** The start gave the wrong one of two classes a probability of 47 to 50%, and the audits' effective size was about 21,000. So the audit learns little but noise.
The clipping is not the cause: these tables drop no features, and the earlier trainer gives the same alignments.

**Attempt, reverted.** We waived the direction if the audit had passed its challenge, and the start's error exceeded 85% of that of guessing by the class shares.
In simulation, the failures fell from 2 to 0 of 316, and from 17 to 0 of 30 with [extreme offsets](shifted-table-fails-honest-audit.md). Each of six fakes still failed 41 of 41 audits, by its challenge.
But [forgers that answer the challenge were paid](two-waivers-pass-random-labels.md), which is the worse bug.

**Test.** The expected failure is `test_honest_mlp_audit_of_a_table_without_linear_signal_has_useful_updates`.
