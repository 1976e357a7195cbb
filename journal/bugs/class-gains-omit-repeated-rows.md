# Class and subgroup gains omitted rows with near copies

**Found by** an independent model tester of the user's interfaces.

**How it showed.** 15% of the validation lesions had six photographs. A quote and its delivery stated a gain of 0 for a class whose recall fell by 8.1 points, so `min_class_gain=0` was missed without a refund.

**Cause.** To hide an unsold model's predictions, these figures left out every row with four near copies, and were stated as if they had all rows. Tight natural classes lost rows too.

**Fix.** A figure counts all rows of its class or subgroup, or is withheld as `repeated_rows`. It is now also withheld if one row's near copies are at least 7 rows and 7% of all.
Below that weight, a figure in whole points identifies about four predictions, and three with four copies. For a detection metric, positive and negative rows are checked separately.

That alone withheld 30 of 120 classes of Fashion-MNIST with 8 or 16 features, whose trousers are dense by nature. So twice the density of the same class in the reference set is allowed.

**Tests.** `test_figures_count_every_image_of_a_lesion`, `test_class_is_withheld_if_one_row_has_seven_percent_of_its_weight`, `test_class_that_is_also_dense_in_the_reference_set_is_not_withheld` and `test_subgroup_is_withheld_if_copies_dominate_only_its_positive_rows`.

**Cost.** Of 475 classes of four image sets, 98 had lost rows. One of them is now withheld, and a minimum for it needs `allow_unchecked`.
Where the reference set has a dense class, copies with that label [can have more weight](dense-class-allows-copies-anywhere.md) than before.
