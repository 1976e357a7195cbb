# A score file's true labels were scored as its predictions

**Found by** an independent model tester of the buyer's commands.

**How it showed.** With the columns `image_id,label,predicted_class_id`, the quote signed a `current_score` of 100.0 for a true 59.7.

**Cause.** Each name that ends in `_id` is an identifier, and a `label` column that is left alone holds the predictions.

**Fix.** That column is refused if an identifier with a name such as `pred_id` holds only labels. If it equals the validation labels, such a name or such values are enough.
The first fix refused every such equal column. A second model tester found that it refused a perfect model's file, and so failed the console's test of a purchase.

**Tests.** `test_true_labels_are_not_read_as_predictions` and the test after it.

**Cost.** Beside a column such as `class_id`, the predictions need another name than `label`.
