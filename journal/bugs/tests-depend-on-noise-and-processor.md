# Four tests depended on the privacy noise or on the processor

**Found by** a failed CI run, and by the first run of the suite on a processor with AVX-512.

| Test | Cause | Change |
| --- | --- | --- |
| `test_quotes_that_ignore_each_other_cost_together_only_their_joint_gain` | It bounded the price by the realized gain from both sides. A training job adds unpriced gain, and the reserve exceeded the added gain in 4 of 48 quotes | It buys the two weakest sellers, and asserts the exact cents of a sequential purchase |
| `test_a_crafted_set_that_passes_the_checks_pays_for_the_gain_that_its_model_implies` | It bisected a sale that is not monotonic | It scans, with the same assertion |
| `test_exchange_rejects_the_enrollment` | At 5,000 records, ten copies are at the documented limit: 1.0 to 2.1 times the bound in 60 draws | Twenty copies, at 2.2 to 4.7 times. The seeded `test_rejection_rate_by_copy_count_and_jitter` holds the limit itself |
| `test_clinic_can_confirm_that_two_ids_were_rightly_merged` | It refitted a fixture's transform | It reads the stored one |

At a load average of 130, an election also fell between two setup steps of `test_failover.py`, and left a supervisor paused for
the next test. That setup now repeats on the new primary; the faults and assertions are unchanged.

`fit_transform` picks other axes under other BLAS kernels, so on another processor a seeded test sees other noise. Run a new
numerical test with `OPENBLAS_CORETYPE=Haswell` too, and on several seeds.

To find such tests, we recorded both sides of every inequality in the assertions over repeated runs, and compared each margin
with its deviation. That found [a real bug](wide-student-loses-gain.md).

**Cost.** The cluster test no longer pays for two mixes that each have a seller of their own.
`test_each_segment_is_paid_for_once_and_delivered_only_if_paid` does.

## Two tests of the estimator hold for only some draws of the noise

`test_intervals_hold_the_true_gain_for_every_kind_of_task_and_metric` exceeded its mean error of 1.5 points for 3 of 12 seeds of the privacy noise. It now applies the same bounds to
eight draws together, which takes about 30 s more. Three sets of draws gave 1.31 to 1.48 points, so a failure on another processor is less likely, but possible.

`test_intervals_cover_sensitivity_at_a_specificity_that_allows_no_false_positive` needs 39 of 48 intervals, and has 43. Twelve seeds gave 34 to 43, with a mean of 80%, under methods 9 and 10 alike.
More draws would not help, so it is unchanged. Over 16 such tables on running clusters, 87% of 384 intervals held.

## Two store tests raced with a busy machine

One full run beside other work failed both in their setup, and not in what they assert.

- `test_no_store_operation_of_a_quote_needs_the_primary` cuts the clients from the primary, and expects a write to wait. It completed, which takes another
  primary. Each test that needs the primary to stay now freezes the secondaries.
- `test_disk_from_an_earlier_exclusion_never_elects_the_excluded_replica` polled a rejoining replica, and took one handshake timeout for a failure. It polls again.
