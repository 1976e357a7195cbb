# A copy that is committed under a low ceiling was sold

0.4.0 and 0.5.0 have it.

**Found by** an independent model tester of purchases.

**How it showed.** An unmodified node set its ceiling to 1.5, committed another seller's 20,000 rows, and raised the ceiling to 10. It was paid, and took 8 to 61% of a mix's price. At a ceiling of 3, it was a `duplicate`.

**Cause.** The sketch, at a rho of 0.008, is so noisy that an exact copy is only three deviations from an independent table. A match needs five. Small tables have the same cause at the default ceiling.

**Attempt.** We lowered that limit, on 40 simulated copies of 20,000 rows with 64 features and 6 classes.

| The copy's rho | Its mean deviations | Found at 5, 4, 3 and 2 deviations |
| --- | --- | --- |
| 0.008 | 3.1 | 0, 4, 26 and 36 |
| 0.004 | 1.7 | 0, 0, 1 and 15 |
| 0.002 | 0.8 | 0, 0, 0 and 2 |

The copier chooses its rho, so halving it defeats each lower limit. At two deviations, 4 of 1,560 honest pairs of 3,000 rows matched, and a table is compared with every other one. The change was not kept.
Refusing each table that cannot be tested would exclude all small clinics, and those with a low ceiling.

**Fix.** The test had two outcomes, and treated "cannot tell" as "independent". It now has three. A table that is noisier than an earlier one must exclude being its copy, by 2.5 deviations.
Halving rho no longer helps a copier: more noise only widens the range that counts against it. Two sites usually differ by many times their sampling error, so most honest tables are still cleared.
The same rule covers a sketch that a change of schema made noisy. [The figures](../../docs/measurements/cheating.md#noisy-sketches) are from another seed than the options below.

| Option, on 120 copies and 2,760 honest pairs | Exact copies found at rho 0.008 | Shifted ones | Honest pairs at 0.008; 0.002 |
| --- | --- | --- | --- |
| A match alone | 0 | Not measured | |
| Unshifted means must fit | 119 | 0 | 0; 0 |
| Means must fit without the common shift and scale | 118 | 115 | 1; 87 |

Both are used, because a shift is one line in a copier's export. The first version ignored the rows' anisotropy, and excluded honest tables of rank 3 under another schema.

**Rejected on paper.** Withholding every undecided pair would let one noisy table exclude all later ones. Limiting the pilots to the sketch's budget binds only an unmodified node.
A second release after the ceiling rises costs privacy, and a copier need not report the rise.

**Still open.** If the original's own sketch is too noisy, nothing tells its copy from another sample of its site. A copy escapes in 1 to 6 of 100 enrollments. No command tells a clinic that it is a possible duplicate.

**Tests.** `tests/valuation/evidence/test_noisy_copies.py`, `test_copy_that_is_committed_under_a_low_ceiling_is_a_duplicate`.
