# A review of credit, quotes and delivered models

## Method

A SQLite cluster had three generated `dermatology` sellers of 20,000 to 30,000 rows. Each task had 3,000 validation rows, 8 classes and 3 subgroups.
Every figure was recomputed with scikit-learn, from the downloaded model and from the buyer's own.

## What held

- Sixteen tasks covered both model kinds and all four metrics, with and without label groups, and half had class weights. Thirteen were sold.
  A logistic model had its quoted score within 0.1 points, and its class and subgroup gains within their rounding.
- An MLP scored up to 0.8 points above its quote, and never below. Distillation moved single class or subgroup gains by up to 3.5 points,
  which the guide now says. The delivery's realized figures were within their rounding.
- A repeat cost nothing and had the same score, also after a reissue and after an append.
- After 310.00 for one seller, a mix with a list price of 360.00 cost 50.00. That budget found it, and one cent less gave the free repeat.
- Provenance verified offline, and refused another file.
- The code blocks of 0.3.0's README and buyer's guide ran, except for `builds_on`. Its SDK fails on each quote with `unsupported_version`,
  so the changelog now has that upgrade step.

## The buyer's own model was scored wrongly

The exchange divided float32 probabilities by their row sums, and scored them as it scores its own smooth, calibrated models.

| Model and figure | Quoted | scikit-learn | Cause |
| --- | --- | --- | --- |
| 10 nearest neighbors, sensitivity | 37.8 | 31.2 | The division broke ties at the threshold |
| `SGDClassifier`, AUROC | 66.3 | 67.2 | Large decision values all became 0 or 1 |
| Naive Bayes, AUROC | 65.9 | 66.1 | So did confident probabilities |
| A tuned threshold, class recall in an AUROC task | 73 points off | | The likeliest class replaced `predict` |

Only the order within each column matters, so a task now keeps the ranks of float64 scores, and the predicted classes separately.
Float64 alone would have left the broken ties and the threshold. Ranking in the SDK would halve the upload, but the exchange must
first add the classes of a label group. Afterwards all 22 tried pairs of a model and a metric agreed within their rounding.

Three inputs were read without a check, and are now refused: a single column such as `p_benign`, which was taken for the positive label's;
a table whose `label` column shows that its rows are in another order; and masked entries.

## Minimum prices

If the only affordable seller declined, a search said `below_min_price` and hid that a larger budget would buy another. It now says `over_budget`, with that price.

A larger `max_seller_count` could give a worse model or none, for three reasons:

- All clinics below their minimums left at once, although the last would have sold alone. They now leave one at a time. With three clinics whose
  minimums are 1 or 100 times their prices alone, 7 of 8 combinations were not monotone. Keeping those that a smaller search selects left 3;
  first removing those that also decline alone left none. A clinic that is sold never left, so its quote is the same as without its minimum.
- The partners of a declining clinic were kept, although another seller was better alone. The search now continues among all sellers, for one
  line fewer. With the same limit, it would put the remaining clinics into further mixes, which they could decline.
- One clinic declines. Its minimum was its price alone, 310.00, and its share of the best mix was 255.45. A search for one seller gave 86.9, and
  one for two gave 85.3. This case has no fix that keeps the quote for one seller: an offer of 86.9 needs that clinic and must pay it 310.00, so its minimum would raise its amount
  from 255.45, and every clinic could displace its partners in that way.

## Integer column labels

A `ColumnTransformer` with feature names assumes that every data frame has text labels. Dropping the names would accept reordered columns silently.
Two `FunctionTransformer` steps, `pandas.DataFrame` and its `rename`, convert the labels without this package. But the first discards the names of a Polars frame:
with reversed columns, 62% of the predictions became wrong, without an error. No library function was found that changes only pandas frames.

So a task records that its upload had integer labels, and only its estimator gets those steps, as does one with `feature_names=frame.columns`.
The latter used to select by index, which misread reordered columns. A frame with integer labels still fails for a task that was uploaded otherwise.
