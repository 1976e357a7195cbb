# Oversampled discrete rows passed as a validation set

**Found by** an independent model tester of the exchange.

**How it showed.** Rows of 32 integers were repeated eight times and then split. The quote was -13.1 points for a true +31.5.

**Cause.** Exact copies counted only if 8 features had 32 values each.

**Fix.** Where rows are equal by chance, others differ from them in one or two variables. So copies also count if three quarters of 16 probed copies
differ from every unequal row in at least 4 features. A collision probability from the columns' frequencies was rejected, because it would refuse
correlated and one-hot features.

**Test.** `test_oversampling_of_discrete_rows_before_a_random_split_is_refused` and `test_one_hot_rows_that_are_equal_by_chance_are_accepted`.

**Cost.** At most 16 comparisons with each row, only if over 1% are copies; not timed. Oversampled rows pass where they fill their space densely, as
with a few binary features. A table of at least 32 fixed, widely different rows is refused.
