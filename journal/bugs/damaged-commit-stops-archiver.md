# One damaged recent commit stopped the archiver for good

**Found by** an independent model reviewer of [the archive](../archive-review.md).

**How it showed.** If one of the last 64 commits was unreadable when the archiver started, it refused to continue, and the operator had to start a new archive.

**Cause.** It needed the last state both to continue from and to check that the store is not behind.

**Fix.** It continues from the newest readable state, whose rows the next commit writes into runs, so that no reader needs the damaged commit. The store must prove that
it has the unreadable part: by a marker of the last commit, or by having that commit's position in its change log. Without either, it needs `--accept-data-loss`.

**Test.** `test_archiver_continues_after_a_damaged_recent_commit`. `test_gap_is_refused_and_the_state_before_it_restores` expected the refusal of a current store, and
now expects that of a stale one.

**Cost.** The search for a readable state reads up to about 2,000 commits (not timed).
