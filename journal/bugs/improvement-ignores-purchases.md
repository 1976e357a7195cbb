# A quote claimed an improvement over a better purchase

**Found by** an independent model tester of the console.

**How it showed.** After a purchase, a quote of a worse model for the same task had `improvement="clear"` and no warning.

**Cause.** The verdict compared only with `current_score`.

**Fix.** A delivery raises a row with the best realized score of its buyer and task, and the signed verdict compares with the higher score. The warning names the purchase. No price or requirement reads it.
Reading the buyer's payments at each quote was rejected, because that needs the store's primary.

**Test.** `test_model_is_no_improvement_over_a_better_purchase_for_its_task`.

**Cost.** A new key, `purchased-score/`, which 0.4.0 neither reads nor writes, so its deliveries do not count. One more write for each delivery, and one more read for a quote to a buyer with credit; not timed.
