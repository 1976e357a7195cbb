# Intervals missed for small clinics with rare classes and few features

**Found by** an independent model tester of the [terms for hidden gains](../hidden-gains.md#an-independent-check), in one process. **The reported kinds of market are fixed. Single markets still miss for a second cause.**

**How it showed.** Clinics had 1,500 to 3,500 rows of ten classes, each with 0.65 times the rows of the previous one. On 128 Fashion-MNIST features, 15 of 27 logistic intervals
for balanced accuracy held, and the quotes were 9 points too low. On 64 or 128 Gaussian features, 3 of 15 held, and the quotes were 12 to 24 points too low. One was -10.7 for a true +13.0.

**Cause.** The free logistic model stands for the rows of a class that no sketch lists. Its penalty is tuned for the task's metric. With balanced class weights a strong penalty costs nothing,
so its logits were too small: by a median factor of 5 on Gaussian classes, and 2.6 on Fashion-MNIST. The estimator adds the training set's log priors to them, which then decide.
In the test's market, that model recalled 3, 0 and 0% of the three rarest classes, and the buyer's own model 77, 73 and 27%.

The corpus shows only a part of this, because the calibration tunes every free model for accuracy. With such a model the Gaussian markets' bias was -7.9, against -14.3.

**Fix.** `effects/unlisted_gain.py` scores the surrogate again, with the free ensemble for the unlisted rows. That stack is calibrated on the validation rows. The rise is added to the upper end of the
screening, fast and simulated intervals. A fast quote's prediction gets it times the `clean_share` of the labels. No constant was fitted or changed, and `estimator_version` starts with 12.
Ranking metrics, and mixes without unlisted classes, keep their estimates. The fits do not subtract this gain, so check for double counting after a refit.

The prediction's part was [later undone](unlisted-gain-overstates-absent-classes.md), with its test. The fast intervals below still apply, but the MAE is again the earlier one.

## Results

The design was chosen on 88 markets. These 84 are new seeds, scored once, in one process, with the free model tuned for the task's metric. No sealed source was scored.
The figures are of fast logistic quotes for balanced accuracy, before → after. The first six rows are the report's generator, with random class ratios, sizes and widths.

| Markets | Quotes | Coverage | Width | MAE |
| --- | --- | --- | --- | --- |
| Fashion-MNIST | 48 | 58 → 100 | 22.6 → 28.4 | 9.6 → 4.0 |
| Gaussian | 48 | 6 → 100 | 23.3 → 36.9 | 15.6 → 5.5 |
| Both, `l2_penalty` of 10 to 1,000 | 24 | 50 → 100 | 19.3 → 33.5 | 12.1 → 5.3 |
| Both, class weights | 24 | 96 → 100 | 23.8 → 27.5 | 6.6 → 3.3 |
| Both, 10 to 50% shuffled labels | 24 | 83 → 100 | 23.5 → 31.0 | 4.1 → 2.9 |
| Both, clinics without the rare classes | 24 | 100 → 100 | 22.6 → 32.4 | 3.6 → **7.0** |
| `narrow_clinics`, a new layout | 56 | 77 → **84** | 16.8 → 17.8 | 4.6 → 4.5 |
| `long_tail_clinics` | 14 | 100 → 100 | 13.6 → 14.0 | 2.8 → 2.6 |
| `few_rows` | 12 | 100 → 100 | 18.9 → 20.7 | 2.4 → 1.6 |
| `cameras`, ten synthetic families | 60 | 98 → 98 | 6.7 → 6.7 | 1.0 → 1.0 |
| Fashion-MNIST, sellers of 6,000 to 15,000 rows with three cameras | 24 | 100 → 100 | 7.3 → 7.3 | 0.9 → 0.9 |

On the first two kinds, MLP coverage went from 54 and 13 to 100, and that of screening intervals from 69 and 13 to 100. On eight further markets, simulated intervals for clinics with the rare classes held in 16 of 16 quotes, against 9.
Their gains are still 8 to 13 points too low. Over both models, `cameras` intervals are 0.02% wider for accuracy and 0.24% for balanced accuracy, and `noisy` ones are unchanged. Real embeddings at full width were not measured.

All 1,208 screening estimates kept their gain, lower end and cap exactly. Prices read nothing else of an estimate, so no cheat earns more.

## What failed

| Attempt | Result |
| --- | --- |
| The calibrated model in place of the free one, for all of the error model's inputs | The reported markets held. But Gaussian clinics without the rare classes went from 100% to 50 or 83%, and prices would change. No release tells those clinics from the others |
| A fixed 0.75 of the rise | The MAE for Gaussian clinics with shuffled labels rose from 4.4 to 8.4 |
| A fitted defect for the second cause: the recalibrated surrogate's remaining gain, times the root of the unlisted share | On 116 synthetic markets its weight was 1.4, and 0.2 on the first 67, which lack `narrow_clinics`. That layout's fitted markets went from 95.5 to 96.3%, and a `confounded_cameras` market's width from 20 to 24. It was not kept, since real cameras could not be measured |

**Still open.** All nine misses of `narrow_clinics` are in `parts-narrow_clinics106` and `manifolds-narrow_clinics106`, by up to 4 points. The free ensemble adds nothing there. The recalibrated surrogate is within 4 points of the truth,
but its term is scaled by the dropped columns' signal, which a narrow table lacks. `test_interval_holds_for_narrow_clinics_with_noisy_rare_classes` is the expected failure.

**Tests.** `test_interval_holds_for_small_clinics_with_rare_classes_and_few_features`, for quotes and approximate rankings, the same for simulated intervals, and `test_unlisted_classes_raise_the_prediction_but_no_price`.

**Cost.** The widths above; simulated ones of these clinics went from about 19 to 39. A clinic without the rare classes is quoted 4 to 13 points too high, within its interval. A screening estimate with unlisted classes takes about 0.2 ms longer.
Honest clinics' price caps stay as low as they were.
