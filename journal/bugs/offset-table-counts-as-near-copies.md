# An honest table with a large offset is rejected for near copies

**Found by** an independent model tester of the audits, also in release 0.4.0. **Not fixed.**

**How it shows.** Each feature of a seller has its own normal offset from the reference set. On a cluster with 320 features and 20,000 rows a seller, offsets of 0 and 3 deviations were listed.
Those of 5 and 10 were rejected: "the table has changed, or has too many near copies".

**Cause.** A row is scaled into the table's norm bound. If the offset dominates that norm, the scaled rows lie close together, and share their residues in the [duplicate test](../duplicate-verdict.md).

**Attempt.** The largest `duplicate_allowance`, on 70,000 distinct rows and one seed. The last columns are the probability of passing.

| Features | Offset, deviations | RMS distance of the rows from their mean, table units | Allowance 1.25 | Allowance 10 |
| ---: | ---: | ---: | ---: | ---: |
| 320 | 0 | 86 | 1 | |
| 320 | 3 | 36 | 1 | |
| 320 | 5 | 23 | 0 | 1 |
| 320 | 10 | 12 | 0 | 0 |
| 32 | 5 | 33 | 1 | 1 |
| 32 | 10 | 17 | 0 | 0 |

That allowance also credits only an eighth of the rows. The proof sees only the scaled rows, which equal jittered copies of one row, so a test that passes them passes that padding too.
Centering each table before the scaling would need another sketch format and a private release of its mean, and was not tried.

**Test.** `test_honest_table_with_a_large_offset_from_the_reference_set_enrolls` is an expected failure.
