# Well-separated classes counted as near copies

**Found by.** An independent model tester of quotes.

**Symptom.** 3,000 independent validation rows got `few_rows`, a higher reserve and no `class_gains`.

**Cause.** The distance of a near copy assumed a within-class variance of 1. The public transform scales well-separated
classes down to fit the norm bound.

**Fix.** The distance is relative to the reference set's within-class variance, which a buyer cannot influence.

**Test.** `test_only_copies_count_as_repeated_rows_if_classes_are_well_separated`.

**Cost.** None known.
