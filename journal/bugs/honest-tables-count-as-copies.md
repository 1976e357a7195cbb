# Honest tables counted as copies

**Found by.** An independent model tester of the estimates.

**Symptom.** A hospital was a `duplicate` of a registry that held two of its ten classes. Some clinics with `ceiling 1`
were `public_data`.

**Cause.** The clone test compares only shared classes. The test against the reference set required no significance, so
privacy noise passed it in 13 of 100 very noisy simulated sketches.

**Fix.** A later table is a copy only if at least half of its rows are in the earlier one's classes. A table that
exceeds the reference set in some class must agree with it 3.5 deviations better than an independent sample. Requiring
that of all tables lowered the detection of a plain copy at rho 0.06 from 93% to 10%, and such copies were then sold.

**Test.** `tests/valuation/test_copy_sales.py`.

**Cost.** A copy that is mostly filled with other classes is missed, as is a padded reference set with a very noisy
sketch. An honest table that is smaller than the reference set in every class keeps the earlier risk.
