# Honest tables of low rank count as public data

**Open.** 0.4.0 has it too.

**Found by** an independent model tester of the copy detection.

**How it showed.** Two classes had 32 features with 4 underlying directions. On a cluster, four independent tables of the reference set's distribution were all `public_data`. With another draw of that set, none was.

**Cause.** The comparison with the reference set assumes isotropic sampling error. That set's own error decides, so it affects all tables of the site together.

**Attempt.** We divided the precision by the anisotropy, as the [comparison of two tables](correlated-features-feign-copies.md) does. Each setting has 80 simulated reference sets of 1,000 rows.

| Features and rank | Honest tables refused, before and after | Padded reference sets found by their means |
| --- | --- | --- |
| 32 and 4 | 4 and 0 | 80 and 15 |
| 64 and 5 | 2 and 0 | 80 and 0 |

That would sell the public data, so it was not kept. The refused honest tables had ratios of 0.24 to 0.47, and the padded ones of at most 0.05. A limit between those
was not tried: it would be chosen on these two settings, and jitter raises a copy's ratio.

**Test.** One case of `test_independent_table_of_low_rank_is_no_public_data` is an expected failure.
