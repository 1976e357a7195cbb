# An honest MLP audit with little signal failed the test of the direction

**Found by** an independent model tester of [the clipping of residuals](large-residuals-fail-challenge.md), in simulation only.

**How it shows.** `benchmarks.cheating.audit_alignment --honest-only --max-row-count 45000` was run on seeds 70,000 to 70,299, 71,000 to 71,040 and 72,000 to 72,040, without real embeddings. Of 316 honest audits, 2 failed: seeds 71,036 and 72,019.
Both were MLPs of `teacher` tables of about 46,000 rows after an append, with alignments of 1.0 and 0.5 where 2.5 is required. Both passed the challenge and the operator's task. The other six such audits had 6 to 13.

**Cause.** The start gave the wrong one of two classes a probability of 47 to 50%, and the audits' effective size was about 21,000. So the audit learns little but noise.
The clipping is not the cause: these tables drop no features, and the earlier trainer gives the same alignments.

**Fix.** The direction is not tested if the audit passed its challenge, and the start's error exceeds 85% of that of guessing by the class shares. The proven sketch decides the second condition.
Of 138 MLP audits of such tables, 27 were over that bound, and 4 of those under the alignment of 2.5. Each alignment under 4 had a share of 93% or more, and the least under the bound was 6.2.

On 145 further seeds, 30 were over the bound. Three honest audits would have failed, and none does. The least alignment under the bound was 5.2. Each of the six fakes still failed on all 30 tables, by its challenge.

None of the 316 audits above fails its direction now. Seed 70,288, a linear model after an erasure of 31% of a class, falls short on the operator's task with or without this fix. The benchmark counts that, but the exchange
passes it, since the sketch's rows show no shortfall. On seeds 40,000 to 40,030, each fake failed 41 of 41 audits, and no honest one did.

**An extreme offset** [has the same cause](shifted-table-fails-honest-audit.md), but its table had no challenge, because a node of 0.4.0 can fail one. It now gets a challenge of which only passing counts.
With offsets of 30 to 300 deviations, 17 of 30 honest alignments were under 2.5, and none of those audits fails now. The start, noise and reversed parameters failed on all 30.
The trainer of 0.4.0 gave four such challenges a valid update, and passed only at an offset of 10. Its direction is then tested as before.

**What stays.** Without a passed challenge, such an audit still fails: before `finalize-upgrade`, and for a clipped table on a node of 0.4.0. Its updates cannot be told from noise.
The expected failure is `test_honest_audit_near_chance_needs_no_challenge`.

**Rejected.** Waiving the test without a challenge lets noise pass. Asking the node for its release would need a new message.

**Tests.** `test_honest_mlp_audit_of_a_table_without_linear_signal_has_useful_updates`, `test_honest_seller_with_an_extreme_offset_in_every_feature_has_useful_updates`,
`test_only_a_passed_challenge_excuses_the_direction_of_a_start_near_chance` and `test_clipped_table_that_fails_its_challenge_is_judged_by_its_direction`.

**Cost.** With such a table, a node that answers only the challenge honestly is judged by its score alone. [A shortfall therefore ends the waiver](two-waivers-pass-random-labels.md). It could already pass by replaying its solo model in the other rounds.
A pilot's result has the new field `has_passed_challenge`, and a challenge `is_required`. Both have defaults, and no challenge runs beside a node of 0.4.0.
