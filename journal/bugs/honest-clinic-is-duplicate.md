# An honest clinic was a `duplicate` in every quote

**Found by.** An independent model tester of the estimates, who checked the fix in `detected-copy-is-sold.md`.

**Symptom.** A clinic was omitted as `duplicate`, even if named alone, in three cases:

1. An earlier seller of 10,000 rows appended a copy of the clinic's 12,000, and was sold instead.
2. An earlier seller had erased the 10,000 rows that the clinic then listed.
3. The clinic had 11,000 rows of its own, and the 10,000 of an earlier seller.

**Cause.** The clone test compares and orders whole tables, and a sketch still describes its erased rows. These wrong
results once affected only requests with both sellers. Excluding a copy from every request extended them.

**Fix.** For the first case, a profile has fingerprints of the rows before and after each append. The earlier table is
the copy if only its later rows match what the other seller had enrolled by then.

For the other two, `repeats_listed_rows` tests the honest explanation. Tables of a and b rows that share s differ by
`1 - 2s / (a + b)` of the sampling variance of independent ones. The clone test runs again with that variance, by class,
and the table is a copy only if it still agrees three deviations too well. For the second case, s is what the original has
erased. For the third, it is all of the original's rows: own rows add sampling error, and padding adds only its jitter's.

**What failed.** The first fix exempted every table of up to twice the erased rows, which sold copies of the remaining
ones. It also left the third case open, on the wrong belief that sketches cannot tell own rows from padding. Comparing a
point estimate of s with the erased rows excluded 3 of 120 honest transfers.

| Of 20 seeds, the tables that count as copies | Fashion-MNIST | `dermatology` | `teacher` |
| --- | --- | --- | --- |
| Honest: the original's 10,000 rows, and 11,000 or 14,000 own (of 40) | 1 | 0 | 0 |
| Honest: 10,000 transferred rows, and 0 or 4,000 own (of 40) | 0 | 0 | 0 |
| 12,000 copied rows, after the original erased 7,000 of 20,000 | 20 | 20 | 3 |
| 10,000 copied rows, padded to 21,000 with a jitter of 0.3 | 20 | 19 | 20 |
| With a jitter of 0.5; in parentheses, those that match | 19 (20) | 17 (19) | 8 (18) |
| Padded to 100,000 | 20 | 19 (19) | 20 |

**Test.** `tests/valuation/test_copy_attribution.py`.

**Still open.** An erasure releases only counts. An original that erased the n rows that another table lists, and one that
erased n other rows of the same classes, release the same data, so no rule separates them. The exchange sells the table,
because a copier cannot cause the erasure. `test_copy_stays_a_duplicate_after_its_original_erases_as_many_other_rows` is
the expected failure.

**Two more attempts at that case failed.**

- *Order.* A table that was a copy before the erasure could stay one. But two clinics that hold the same patients resolve
  a `duplicate` exactly so: both have listed, and then the first erases the shared rows. A durable verdict would exclude that clinic for good, to stop a copier
  that needs an unrelated erasure of the same size.
- *The new pilots.* After such an erasure the original trains again, on the copied rows in one case and on the others in the second. We regressed the difference of
  the two sellers' linear pilots on that of their sketches' models, on 32 simulated pairs of four kinds, with half of the rows erased. The slope was -0.37 to 0.36 for copies,
  and 0.25 to 1.68 for transfers. At 10,000 rows the two overlap widely. At 40,000, 15 of 16 copies were below every transfer, but by as little as 0.1,
  which is about one deviation. A threshold that spares honest clinics would need a calibration on real sites.

**Cost.** Heavily jittered padding to just over twice the original now often passes for own rows, as the table shows. A
table with mostly own rows is sold beside the seller whose rows it contains, and shares their credit. A cached profile grows
by two fingerprints for each append. No stored format changed.
