# Large logits tied, and margins were mixed

**Found by** an independent model tester of the clients.

**How it showed.** An `SGDClassifier` got a sensitivity of 0.0 for a true 34. An `SVC` got 46.3 for 52.5.

**Cause.** The SDK uploaded a softmax. In float64 it is exactly 1 for large logits, and it mixes the other classes into a one-against-rest
margin.

**Fix.** The SDK uploads the ranks of each task label's log odds, or of an estimator's own margin, and the predictions. A label group of
several classes has no margin of its own, so it keeps the log odds.

**Test.** `test_large_multiclass_logits_keep_their_ranks` and `test_margins_of_an_estimator_rank_their_own_class`.

**Cost.** The wire format is unchanged, but the same logits give another `task_id` than before. Not timed.
