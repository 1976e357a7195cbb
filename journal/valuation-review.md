# Review of the valuation and the models

The review was made by a model that did not write the code. It is not an outside review.

## Method

`valuation/` and `models/` were read, less `export.py` and `profile_blocks.py`. Valuations then ran
in process on small synthetic markets, with scikit-learn's result beside most logistic ones:

| Kind | Inputs |
| --- | --- |
| Features | 1 to 3 and 300 columns; constant, repeated and nearly constant columns; scales from 1e-42 to 3e38 |
| Classes | 2 and 64; absent from the training set, the validation set, a seller or the reference set |
| Rows | 2 validation rows; fewer rows than columns; a seller's own table as the validation set |
| Models | 16 and 512 hidden units; `l2_penalty` from 1e-300 to 1e300; each metric and weighting |
| Sellers | 100 rows; a mix of 50, with and without pilots; pilots that ended early |
| Pilots | Zero, negated, random and oversized parameters, also sent as round updates |
| Caches | 10 requests on two markets, shuffled, with a large and a 50 kB cache |

## Faults that were fixed

24 ordinary estimates were identical before and after, to the last digit. The new tests fail on the
old code.

| Fault | Fix |
| --- | --- |
| Every class of a tie counted as correct. A seller could steer a pilot to all zeros, score 100% on the operator's task and pass outcome audits. A constant baseline scored 100% too | The first class wins, as in scikit-learn. A score takes 4 to 9 µs longer on 8 classes and 2,000 to 4,000 rows |
| An MLP with `l2_penalty` 3,000 was quoted 45 points, where training gained 18. A penalty of 1e300 raised `LinAlgError` | `prepare_task` refuses penalties outside a range. At 1,000 the interval still covered the outcome |
| A feature of deviation 1e-30 gave NaN probabilities and still a price. One of 1e-42, or a value of 3e38 in a dropped column, raised `LinAlgError` | Refused, naming the feature |
| With barely more rows than table columns, the projection's signal was noise, and moved a quote by up to 18 points | Shrunk to zero below twice as many rows as columns |
| `evidence_id` hashed the denoised means, but not the covariances or the prior's noise | It hashes all three |
| An empty mix raised `ZeroDivisionError` | Refused |

## No fault found

- No distance was zero or not finite, and no valuation depended on request order or on eviction.
- The runner overwrites every plan's start with one made from the reference set and, for a single
  participant, its own sketch. No buyer's row and no market prior reaches it.
- Round updates are bounded: the largest parameter that oversized updates reached was about 340.

## Left open

- Estimates and Shapley votes use a sketch's row count, which the duplicate allowance does not
  discount.
- The MLP surrogate scales the buyer's mass only if `buyer_row_weight == 1`. Under `optimized`
  weighting, rounding decides that for the pooled candidate: it held for 6 of 200 training set sizes.
  A fix changes ordinary estimates, so it belongs with the next calibration.
- A feature 10,000 times narrower in the buyer's rows than elsewhere was quoted 37 points, where
  scikit-learn's logistic regression gained 2.
- A random logistic pilot lowers the `predicted_gain` of a named mix that includes its seller, and
  nothing of that mix may be sold. A search avoided that seller.
