# Approximate ranking intervals used the wrong sellers' stored counts

**Found by** an independent model tester of [the earlier fix](ranking-interval-ignored-stored-records.md).

**How it showed.** An unscreened clinic's interval was 13.3 to 19.7 for a quote of -6.9. And one screened clinic's counts, even honest ones, widened all
approximate intervals from a mean of 7 points to 19.

**Cause.** The regression read the intervals that stored counts had widened, and the index did not say which sellers have such counts.

**Fix.** The regression reads only proven evidence. The index has a flag, and a ranking screens the whole table of each flagged seller. Screening all of
10,000 sellers is what the regression exists to avoid, so at most 40 unscreened ones are drawn. The others' ends move by the largest move in that sample,
which bounds a further seller's move at each end with probability 40/41.

**Tests.** `test_unscreened_interval_covers_stored_counts`, `test_stored_counts_do_not_widen_the_intervals_of_other_sellers`.

**Cost.** A ranking fetches up to 40 more profiles, and computes two screenings for each. Not timed. Beyond the sample, one forged count can widen the
intervals of other flagged sellers. Index entries are keyed by the code's fingerprint, so no stored format changes.
