# A ranking's interval ignored most of a clinic's records

**Found by** an independent model tester of the tutorial, who saw an exact ranking entry of -0.1 whose quote was -8.5. That market was not kept, so this
may not be its cause.

**How it showed.** For a table of 30,000 records whose sketch read 6,000 in another class balance, the entry's interval ended at 5.8 for a true gain of 36.6.
The quote was within 1.5 points.

**Cause.** Stored counts are unproven, so the screening estimate that orders a ranking does not read them. Its interval was therefore that of the sketched
records, and also lacked the correction for unsketched classes.

**Fix.** For a seller with stored counts, an exact entry's interval also spans the final estimate's. The intervals from which approximate entries are regressed span a
screening of the whole table, with its unsketched classes. The gain, the order and the prices are unchanged: showing the quote's gain would let a forged count buy a rank.
So the two gains can still differ.

**Tests.** `test_ranking_interval_is_for_all_stored_records`, `test_approximate_ranking_interval_is_for_all_stored_records`.

**Cost.** Such sellers' ranking intervals are wider, and a forged count can change the approximate intervals of other sellers. A ranking computes one more estimate for
each such seller. That was not timed. Searches compute nothing more.

That left [the unscreened sellers](approximate-intervals-misuse-stored-counts.md).
