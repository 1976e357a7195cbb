# Loosened bounds and deleted tests

Eleven commits raised a bound, deleted a failing test, or replaced one by a weaker goal. A model reviewer that wrote none of them decided each case on the code of 0.5.0.
A bound or a test returns unless it was wrong. If it fails, it is a separate expected failure, so that the looser bound still guards against regressions.

## Privacy and deliveries

| Commit | Change | Measured | Verdict |
| --- | --- | --- | --- |
| `2c18a9da` | A delivered linear model's least distance from its pilot, 1% to 0.1% | 0.7% to 11% in 40 draws, 2 of them under 1% | Expected failure, `test_a_delivered_linear_model_differs_from_the_pilot_by_one_percent`. Adding noise would lower the model's quoted score, and was not tried |
| `2c18a9da` | `test_reported_counts_change_no_price_or_rank` got its own validation rows | | Kept. Its assertions are unchanged, and `5e0a1c5a` added the cap to them |
| `5e0a1c5a` | The least share of the charged rho that an extreme patient must use, 0.4 to 0.1 | 0.43 to 0.99 in 96 draws | Restored, with seeded noise, which gives 0.456. The bound of 1 on the privacy cost never changed |

## Sellers in doubt (`4dcec86c`)

| Old test | Verdict |
| --- | --- |
| `test_seller_leaves_a_partitioned_gateway_without_being_omitted` | Expected failure again. A true reason does not end the [omission](bugs/partitioned-gateway-omits-sellers.md), and a seller that left sooner would |
| `test_approval_applies_after_a_seller_restarts_with_its_gateway` | Expected failure again, as `test_approval_applies_at_once_after_a_restart_with_the_gateway`. The [delay](bugs/restarted-seller-keeps-old-policy.md) remains |
| `test_seller_that_a_store_outage_kept_out_has_time_to_connect` | The successor stays. The old one made a quote wait for an absent seller, which no quote may. Its bug was the false `offline` that the SDK did not retry, and that is fixed |

## Record identity (`1a49e6e1`)

The commit deleted ten expected failures. Its other deleted tests passed, and were not reviewed.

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
