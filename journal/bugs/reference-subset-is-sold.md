# A padded half of the reference set was sold

**Found by.** An independent model tester of the estimates.

**Symptom.** A seller without any record listed 20 jittered copies of 1,000 public rows, and was paid up to 27,000 cents.

**Cause.** The test for public data compared moments with those of the whole reference set. A half differs from the whole
exactly as much as a large independent sample does.

**Fix.** The exchange has the reference rows. A class of 250 rows spans 250 of the 2,016 dimensions of a covariance, and
the covariance of any subset lies in that span, whatever its weights or offsets. `reference_span.py` measures a sketch's
residual from the span, less its noise and a bounded share of the pooled covariance for the jitter. Leaving out pairs of
reference rows gives the residual to expect of other rows, without assuming a distribution.

| Residual over the expected one, on Fashion-MNIST and three families | Ratio |
| --- | --- |
| Honest tables of 20,000 rows or more, from the reference set's own site or from others | 1.37 or more |
| **The limit**, with five deviations from 1 | 0.5 |
| A half, padded to 20,000 rows with a jitter of 0.2 to 0.7 | 0.0 to 0.23 |
| With a jitter of 1 | 0.30 to 0.44 |

None of about 800 honest tables was flagged, with categorical, clustered and heavy-tailed rows among them, and
reference sets with repeated patients. Adding a padded reference set's pilots to the free alternative was not built: it
would lower every honest price, and still pay a lucky draw of another subset.

**Test.** `test_padded_half_of_the_reference_set_is_not_sold` and
`test_only_tables_of_mostly_public_rows_are_within_the_reference_spans`.

**Still open.** `teacher` has 1,000 rows a class for 496 dimensions, so they span everything, which
`test_padded_part_of_a_narrow_reference_set_is_public_data` shows. Independent jitter of 0.3 deviations in each raw feature
evaded the test on `dermatology` and `imaging`. Sketches of 5,000 rows, and `spherical` ones of 20,000, are too noisy.

**Cost.** Under 0.2 s once in each process that builds profiles, for a reference set of 2,000 rows.
