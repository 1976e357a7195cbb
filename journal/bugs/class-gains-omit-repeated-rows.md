# Class and subgroup gains omitted rows with near copies

**Found by** an independent model tester of the user's interfaces.

**How it showed.** 15% of the validation lesions had six photographs. A quote and its delivery stated a gain of 0 for a class whose recall fell by 8.1 points, so `min_class_gain=0` was missed without a refund.

**Cause.** To hide an unsold model's predictions, these figures left out every row with four near copies, and were stated as if they had all rows. Tight natural classes lost rows too.

**Fix.** A figure counts all rows of its class or subgroup, or is withheld as `repeated_rows`. It is now also withheld if one row's near copies are at least 7 rows and 7% of all.
Below that weight, a figure in whole points identifies three predictions, as it did with four copies. For a detection metric, positive and negative rows are checked separately.

**Tests.** `test_figures_count_every_image_of_a_lesion`, `test_class_is_withheld_if_one_row_has_seven_percent_of_its_weight` and `test_subgroup_is_withheld_if_copies_dominate_only_its_positive_rows`.

**Cost.** Some figures that were wrong are now withheld, and a minimum for them needs `allow_unchecked`.
