# Loosened bounds and deleted tests

Eleven commits raised a bound, deleted a failing test, or replaced one by a weaker goal. A model reviewer that wrote none of them decided each case on the code of 0.5.0.
A bound or a test returns unless it was wrong. If it fails, it is a separate expected failure, so that the looser bound still guards against regressions.

## Privacy and deliveries

| Commit | Change | Measured | Verdict |
| --- | --- | --- | --- |
| `2c18a9da` | A delivered linear model's least distance from its pilot, 1% to 0.1% | 0.7% to 11% in 40 draws, 2 of them under 1% | Expected failure, `test_a_delivered_linear_model_differs_from_the_pilot_by_one_percent`. [Adding noise](undetected-cheats.md#further-attempts) lowered the quoted score, and hid nothing |
| `2c18a9da` | `test_reported_counts_change_no_price_or_rank` got its own validation rows | | Kept. Its assertions are unchanged, and `5e0a1c5a` added the cap to them |
| `5e0a1c5a` | The least share of the charged rho that an extreme patient must use, 0.4 to 0.1 | 0.43 to 0.99 in 96 draws | Restored, with seeded noise, which gives 0.456. The bound of 1 on the privacy cost never changed |

## Sellers in doubt (`4dcec86c`)

| Old test | Verdict |
| --- | --- |
| `test_seller_leaves_a_partitioned_gateway_without_being_omitted` | Expected failure again. A true reason does not end the [omission](bugs/partitioned-gateway-omits-sellers.md), and a seller that left sooner would |
| `test_approval_applies_after_a_seller_restarts_with_its_gateway` | Expected failure again, as `test_approval_applies_at_once_after_a_restart_with_the_gateway`. The [delay](bugs/restarted-seller-keeps-old-policy.md) remains |
| `test_seller_that_a_store_outage_kept_out_has_time_to_connect` | The successor stays. The old one made a quote wait for an absent seller, which no quote may. Its bug was the false `offline` that the SDK did not retry, and that is fixed |

## Record identity (`1a49e6e1`)

The commit deleted ten expected failures. The first table has those, and the second the 88 other tests whose names it removed.

| Old test | Verdict |
| --- | --- |
| `test_shared_image_in_a_reexport_does_not_unite_its_patients` | Restored, and passes. The doubtful file is refused |
| `test_few_very_similar_records_link_no_patients` | Restored, and passes with the records declared distinct |
| `test_export_that_was_transformed_after_its_quantization_is_refused` | Restored, and passes: 41 of 1,000 rows match |
| `test_coarsely_rounded_copy_in_the_same_file_is_a_duplicate` | Its rounding is now a case of `test_rounded_copy_in_the_same_file_is_never_stored_silently`, and passes |
| `test_erasure_right_after_an_upgrade_spares_another_spelling`, `test_upgrade_completes_an_erasure_of_format_1` | Expected failures again. The old formats lack the facts, and an upgrade step is no fix |
| `test_export_with_a_very_coarse_quantization_is_refused` | Already back, as a case of the expected failure `test_erased_images_under_new_ids_are_refused` |
| `test_erasure_spares_an_equal_record_with_its_own_patient_and_id` | Fixed: `test_erasure_reports_an_equal_record_of_another_patient_and_spares_it` is as strict |
| `test_restored_machine_notices_a_lost_offline_erasure` | Wrong, because it erased all evidence and then demanded detection. `erase` now fails until the exchange knows of it, unless it has `--offline`: `test_erasure_on_a_stopped_node_survives_a_restore_of_the_machine` |
| `test_decision_erases_coarsely_rounded_copies_without_record_ids` | Obsolete. Records need IDs, and `erase --committed` is gone |

| Old tests | Verdict |
| --- | --- |
| Small or differently scaled first files, rare large features, missing-value codes, bfloat16 and standardized integers; rounded, renumbered or colliding IDs; a second correction; a required patient column; an unknown batch; a correction as a decision | No test had these inputs. Restored with declared IDs in `test_identity_regressions.py`, and they pass |
| `test_precise_export_of_coarsely_rounded_records_stores_nothing_again` | Restored. One of its three cases is [an expected failure](bugs/small-features-refuse-precise-export.md) |
| Other rounded or quantized exports, similar records, shared images, corrected and erased IDs, refused options | Guarded by `test_identity.py`, `test_similar_ids.py` and `test_record_changes.py`. Where the node guessed, it now refuses the file |
| Lost commits, undone batches, restored answers and migrations | Guarded under new names in `test_batch_identity.py`, `test_record_changes.py`, `test_restored_answer.py` and `test_migration*.py` |
| Links and erasures that `add` inferred, their undoing, `--committed`, `--merge-patients`, and the lifetime limit of stored records | Obsolete with those features |

## The estimator's errors and widths

The figures are in points, with the [overfitting terms](overfitting-terms.md), over four to six draws of the noise where a range is given.
No width was narrowed: that takes another fit, and [narrower intervals](direct-intervals.md) must still cover.

| Commit | Old bound or test | Measured | Verdict |
| --- | --- | --- | --- |
| `59f99c95`, `d4044fb0`, `332a966b` | A mean width of at most 5 times the error, now 6 | 5.8 in the test, and 4.8 to 6.1 | Expected failure, `test_mean_width_is_at_most_five_times_the_error` |
| `d4044fb0` | `test_median_half_width_is_under_three_points`, deleted | 3.06 to 3.15 | Expected failure again |
| `59f99c95`, `d4044fb0`, `332a966b` | An ordinary table's width under 3, now 4 | 2.9 to 3.1 | Expected failure, `test_ordinary_table_has_an_interval_of_under_three_points` |
| The same | A width under 4 on the scale of the buyer's rows, then 7 and 4.5 | 3.4 to 3.5 | Restored, and passes |
| `d4044fb0` | `test_moderately_larger_scale_keeps_a_narrow_interval`, deleted: under 12 | 33 | Expected failure again |
| `06fd9bf9`, `d4044fb0` | `test_site_with_its_own_signal_keeps_a_narrow_interval`, marked and then deleted: under 5 | 9.3 to 9.5, and 7.6 before the overfitting terms | Expected failure again |
| `06fd9bf9`, `fe9c2452` | Eight markets' width of at most 7 times their error, then 8.5 and 8.2 on thirteen | 7.9 on the eight, and 7.3 on all | Expected failure, `test_intervals_of_eight_markets_are_at_most_seven_times_the_error`. `fe9c2452` itself only lowered bounds |
| `59f99c95` | `test_accuracy_intervals_cover_85_percent_of_a_corpus_market`, deleted | 10 to 12 of 15 | Expected failure again |
| `59f99c95` | A weighted MLP's error under 8, now 9 | 5.9 to 6.6 for accuracy, and 4.5 to 7.0 for balanced accuracy | Already restored beside the looser bound. It passes, and the second keeps its marker because of that spread |
| `5d732ff9` | The AUROC's error under 3 for absent classes, now 3.5 | 3.03 in one of three cases | Already restored beside the looser bound, as an expected failure in that case |
| `06fd9bf9` | The interval for an append with a single label, marked | | Already restored, without a marker |
| `59f99c95` | `test_mlp_interval_holds_for_a_seller_with_a_smaller_feature_scale`, marked | | It has its old assertion, and is a known issue |
| `768ee1b9` | A mean width of at most 9 for all metrics, now 12 for the two new ones | 6.9 to 7.2, and 9.6 to 10.0 | Kept. Each metric that the bound of 9 covered still has it. Likewise, `test_committed_scores_are_complete_and_match_a_new_training` compares the same scores as before |
| `59f99c95` | Equal screening widths with many validation rows of each patient | | The old one was wrong: a ranking's interval must widen too. The price cap, which it protected, is asserted instead |
| `59f99c95` | The interval doubles outside the fitted range | | Moved to `test_interval_doubles_for_each_quarter_of_a_range_beyond_it` |
| `59f99c95`, `d4044fb0` | Passing tests of the single widenings, the conditioning loss and the row model | | Obsolete with the functions that they called |
