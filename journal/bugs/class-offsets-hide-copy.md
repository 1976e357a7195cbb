# Small offsets by class hid a copy

**Found by.** An independent model tester of the estimates.

**Symptom.** Three sellers listed a clinic's rows, each class moved by 0.03 deviations, and took most of a mix's price.

**Cause.** Every clone test required matching class means. Those offsets are as large as an independent sample's error.

**Fix.** A further test compares only the covariances within classes. On Fashion-MNIST at 20,000 rows, their privacy noise
has 34 times the variance of their sampling error, so the test depends on details:

| Variant | An exact copy's expected deviations from an independent table |
| --- | --- |
| All entries alike | 5.1 |
| The reference class's leading 48 or 64 directions | 6.0, 6.1 |
| **Each direction weighted by its variance in the reference class** | 7.0 |
| The best of six other functions of that variance | 7.3 against 6.9, for two more constants |
| Weighted by the pair's own denoised average | 8.6, but an independent `spherical` pair looked like a copy |

- The noise of a released mean enters the covariance. Without that term, copies had ratios near 0.3 instead of 0.
- Categorical rows have far fewer free entries than a covariance, so the significance allows for that worst case.
- A sketch without its noise would agree too well with every table. A ratio far below 0 is therefore no match.
- The screen on class means cannot be widened: without their common shift, sites differ as little as such copies do. So a
  second screen compares covariances that are pooled over classes. It passed at most 5 of 4,950 pairs of different sites.

At 20,000 rows, it found 16, 19 and 15 of 20 such copies on Fashion-MNIST, `dermatology` and `teacher`, and 18, 15 and 6 with
offsets of 0.1, where clipping changes the covariances. Over 10,000 independent pairs of one population gave no match.
They included one-hot, binary, clustered, low-rank and heavy-tailed rows.

**Test.** `test_offsets_by_class_do_not_hide_a_copy` and `test_sketch_without_noise_does_not_make_later_tables_its_copies`.

**Still open.** Small tables are too noisy, and a copier can perturb the covariances too, which leaves no released moment
to compare. `test_linear_maps_by_class_do_not_hide_a_copy` is the expected failure.

**Cost.** A testable fingerprint grows by its covariances, 67 kB on `dermatology`. All pairs of 100 sellers of one site
take 0.5 s. A modified seller that lowers its noise by just the right amount can make later tables of its own population
match, as it already could with the means of small tables.
