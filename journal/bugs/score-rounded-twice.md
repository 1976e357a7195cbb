# A paid model missed its target by a tenth

**Found by** an independent model tester of purchases.

**How it showed.** With 3,000 validation rows, the downloaded model's accuracy rounded to 0.1 below both `target_score` and `realized_score`, without a refund.

**Cause.** A stated score is the rounded baseline plus the rounded gain, so both errors added up. The baseline was also rounded twice, to hundredths and then to tenths.

**Fix.** A measured gain is now stated over the rounded baseline, so that sum is the model's own score, rounded once. This covers the delivered, free and realized scores, and every requirement.
A score that is halfway between two tenths is rounded down. A linear model's realized score is measured on its delivered layers, as an MLP's already was.

Comparing a target with the unrounded score was rejected. At the quote, a buyer could bisect an unsold model's exact score. At delivery alone, it would refund about half of the purchases of a curve's points.
That left a model up to 0.05 points under its target, which a [later fix](target-compared-with-rounded-score.md) closed.

**Test.** `test_stated_scores_are_those_of_their_models_rounded_once`.

**Cost.** No format changes; not timed. Where a tuned model is the free alternative, its rounded gain moves a price by up to a tenth of a point: in 93 of 1,344 simulated named quotes, whose sum fell by 0.04%.
