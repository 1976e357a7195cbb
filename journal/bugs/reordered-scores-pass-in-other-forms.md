# Reordered scores still passed in three forms

**Found by** an independent model tester of the clients.

**How it showed.** With scores sorted by `image_id`, a quote's `current_score` was 24.8 instead of 88.8: for `validation=(frame, labels)`, for `current_scores={label: series}`, and for a numeric `group_column` with a missing value.

**Cause.** [The comparison](reordered-scores-match-other-rows.md) looked for an index only on the argument itself. It read the validation set again without `group_column`, and took the resulting error for a table without IDs.

**Fix.** The index of each member of a tuple or a dictionary counts. The second reading has the columns of the first, in the SDK and the console.

**Tests.** `test_ids_show_another_order_in_each_form_of_the_validation_set`, and the test after it.

**Cost.** None.
