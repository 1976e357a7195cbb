# A copy that is committed under a low ceiling is sold

**Open.** 0.4.0 has it too.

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
Refusing each table that cannot be tested would exclude all small clinics, and those with a low ceiling. A fix needs a second release for the comparison once the ceiling rises, which is a change of the protocol.

**Test.** `test_copy_that_is_committed_under_a_low_ceiling_is_a_duplicate` is an expected failure.
