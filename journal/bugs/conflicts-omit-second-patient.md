# `--write-conflicts` listed one of a patient's two conflicts

**Found by** an independent model tester of the clients.

**How it showed.** A patient repeated the images of two other patients. The file linked it with only the first, so `add` refused the export again after `link-ids`.

**Cause.** The list kept one row for each ID.

**Fix.** It keeps one for each pair of IDs.

**Test.** `test_conflicts_list_each_patient_whose_image_a_patient_repeats`.

**Cost.** None.
