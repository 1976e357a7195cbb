# A score file's true labels were scored as its predictions

**Found by** an independent model tester of the buyer's commands.

**How it showed.** With the columns `image_id,label,predicted_class_id`, the quote signed a `current_score` of 100.0 for a true 59.7.

**Cause.** Each name that ends in `_id` is an identifier, and a `label` column that is left alone holds the predictions.

**Fix.** That column is refused if it equals the validation labels, or if an identifier with a name such as `pred_id` holds only labels.

**Test.** `test_true_labels_are_not_read_as_predictions`.

**Cost.** A perfect model's column needs another name than `label`.
