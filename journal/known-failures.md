# Inputs that broke similar software

Seventeen ordinary inputs are reported to have broken POT, OTDD, pyDVL, OpenDataVal, Flower, Opacus,
OpenDP or EvalML. Each was tried in the form it takes here. None gave a wrong answer. The worst of
those reports return a distance of zero when a solver fails, which would be the best possible price;
the closed-form distance has no solver to fail.

| Input | Outcome | Test |
| --- | --- | --- |
| 129 rows in 128 dimensions | A finite, large distance | `test_distance_to_a_rank_deficient_or_incomplete_set_is_large_and_finite` |
| Very unequal set sizes | The same | The same, with 3 rows against 3,000 |
| Zero weights | The same | The same, with an absent class |
| Mixed float32 and float64 | The same quote | `test_row_order_and_float_width_do_not_change_a_logistic_valuation` |
| Rows grouped by a column | The same quote | The same |
| Huge values | Refused | `test_features_on_another_scale_are_refused` |
| Different label sets | A finite quote | `test_absent_classes_and_a_tiny_training_set_give_a_finite_answer` |
| One row a class | A finite quote | The same |
| A set against itself | Distance 0 | `test_distance_of_a_translation_is_its_length` |
| Shapley values of many players | At most 257 evaluations for 64 | `test_the_largest_mix_needs_few_evaluations` |
| A seller with no rows | Refused | `test_a_sketch_without_rows_is_refused` |
| A slow round | The connection stays | `test_a_round_that_outlasts_the_keepalive_keeps_its_connection`, with 10 s against a keepalive of 8 |
| NaN in a federated update | Not counted | `test_malformed_updates_do_not_count_towards_the_quorum` |
| An empty batch | Pure noise | `test_an_empty_batch_gives_noise_of_the_stated_scale` |
| Records as dictionaries | Refused, naming the accepted forms | `test_bad_source_names_the_cause` |
| One NaN in a column | Refused | The same |
| String labels | Accepted in any letter case | `test_label_spellings_map_to_one_class` |
