# The conflicts of a rounded export named other frames

**Found by** an independent model tester of record matching.

**How it showed.** One frame of each of 50 series was exported at 4 bits under new IDs. After `link-ids` on the unedited conflicts, erasing the new IDs destroyed 34 other frames.

**Cause.** The [second comparison](second-photographs-hide-rounded-export.md) establishes only the patient, but its nearest record became `same_as`.

**Fix.** `same_as` is empty unless the row is twice as near to that record as to any other, and `link-ids` refuses an empty one. A conflict of the patients was rejected:
after their link the copies would be stored, and erasing those would leave the originals.

**Test.** `test_conflict_of_a_coarse_export_names_a_record_only_if_it_is_unambiguous`.

**Cost.** The clinic must enter those images' former IDs.
