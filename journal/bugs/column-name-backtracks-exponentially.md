# A column's name could occupy a process for hours

**Found by** an independent model tester of [the check of a column's name](negative-score-column-is-inverted.md), in a review of the code.

**How it showed.** The check took 4.6 s for `prob` repeated 24 times before `_x`, and twice as long for each further repetition. The console runs it in the node, on a buyer's file.

**Cause.** The pattern had `prob[a-z]*` inside a repetition.

**Fix.** That part is outside the repetition.

**Test.** `test_column_name_of_repeated_words_is_matched_without_exponential_backtracking`.

**Cost.** None.
