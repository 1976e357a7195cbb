# A sold model missed its target by up to 0.05 points

**Found by** an independent model tester of purchases. It is what [rounding once](score-rounded-twice.md) left open.

**How it showed.** A model that scored 76.36 was sold for a `target_score` of 76.4, without a refund.

**Cause.** A target is compared with the stated score, so that varying it reveals no more of an unsold model than a quote does. That score was rounded to the nearest tenth.

**Fix.** A quote, a ranking and a price curve round the delivered score down, and a delivery checks the downloaded model in the same way. A model that passes has the target unrounded.
The priced gain is at most the difference of the two stated scores, so the deductions stay non-negative.

The baseline, the free score and the realized score keep the nearest tenth, because buyers compare them with scikit-learn's. Rounding down only a curve's scores was rejected:
a quote's own `delivered_score` would then often be unreachable as a target.

**Test.** `test_unrounded_score_of_a_sold_model_reaches_its_target`, for all six metrics.

**Cost.** `realized_score` can be a tenth above the `delivered_score` of the same model. A price falls by a tenth of a point if the score was rounded up and nothing else was deducted.
A quote of 0.4.0 whose model only rounds to its target is now refunded at delivery. No format changes; not timed.
