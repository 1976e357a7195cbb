# Scores in another order were matched to other rows, although they had IDs

**Found by** an independent model tester of the buyer's commands, by reading.

**How it showed.** A table `image_id,prediction` in the reverse order of the validation set was accepted, so a perfect model's predictions were all wrong.

**Cause.** Identifiers were ignored, and only a `label` column showed the order.

**Fix.** A column named `id` or `*_id` whose values are distinct is compared with the validation set's column of that name. The same IDs in another order are refused.
Other IDs are not: they can be another numbering of the same rows.
A second model tester found that IDs in a pandas index, of the scores or of the validation set, were still ignored. A named index now counts as a column. An unnamed one does not, because pandas numbers new rows itself.
The comparison also raised `UnicodeDecodeError` for binary IDs (`test_scores_may_have_binary_ids`).

**Tests.** `test_scores_whose_ids_have_another_order_are_refused`, for the SDK and for the console, and `test_ids_in_a_pandas_index_show_another_order`.

**Cost.** The validation set is read again for each of up to three such columns. Not timed. Without common IDs or labels, nothing shows the order.
