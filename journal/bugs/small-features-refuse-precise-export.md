# A precise export of very small, rounded features is refused

**Found by** an independent model tester, with a test that [a redesign had deleted](../loosened-tests.md). **Open.**

**How it shows.** Features have a hundredth of the reference set's scale, and were added with one significant digit. `erase` refuses their precise export under the same IDs: 278 of 500 rows "have other features". Nothing is changed, and the message names `--record-id`.

**Cause.** The two forms share no token, and the [comparison with adjacent rows](far-rows-all-look-equal.md) needs table rows that differ. At this scale, two records are 2 quantization steps apart at the median.

**Why no threshold helps.** A record's two forms are up to 1.4 steps apart, and so are over a tenth of the pairs of different records. Accepting those would let a renumbered file erase other records. A test of the whole file was not tried.

**Test.** The last case of `test_precise_export_of_coarsely_rounded_records_stores_nothing_again` is an expected failure.
